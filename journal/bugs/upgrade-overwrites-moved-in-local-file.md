# After an upgrade in mid-roll-out, the switch overwrote a local file that had been moved in

**Showed.** Under e4c7020e, an operator moved an index with an old mtime into a waiting release. After the upgrade, the switch replaced it with the last release's index.

**Found by.** A model tester.

**Cause.** e4c7020e kept no list of its copies, so the importer took every file with an mtime before their start for one.

**Fix.** Such a file must also have the original's bytes, or a change time from before the release was offered.

**Cost.** If a copy of e4c7020e has had a `chmod` since, and its original has been rebuilt, the switch keeps the old copy. The rebuilt file is then set aside with its version.

**Test.** `TestTheCopiesOfReleaseE4c7020eAreCaughtUp` has such a file.

# After an upgrade, a waiting release can miss an edit of a local file

**Shows.** An agent of e4c7020e with `--local` has a release waiting. A `chown -R` or `chmod -R` then moves the change times of that release's copies.
The agent is upgraded, the user edits a local file in `current`, and the release comes into use. It has the file as it was before the edit. The edited file stays with its own version, and is set aside when that is pruned.

**Found by** a model tester.

**Cause.** e4c7020e kept no list of its copies. So a file counts as a copy only if nobody has touched it since the release was offered, or if it has the original's bytes (`adoptEarlierCopies` in carry/record.go).
Any other might be a file that the user has moved in, and must not be overwritten. The bytes are compared at the switch, and by then the original has changed.

**Why it is open.** A comparison at the agent's start would cover the edits that are made after the upgrade, but was not built. After an earlier edit, nothing on the disk tells the copy from a file that was moved in.
Only a release that was waiting during the upgrade is affected.

**Test.** `TestACopyOfReleaseE4c7020eIsCaughtUpAfterAChmod` is expected to fail.

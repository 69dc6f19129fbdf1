# New bytes under an old ETag ran no hook, and pruned nothing

**Showed.** After four versions with kept mtimes and new checksums, the hook had run once, and `--keep 2` had kept four copies.

**Found by.** An outside test of 0790001.

**Cause.** The hook and the pruning told versions apart by a tag of their listing, which has only names, sizes and ETags.

**Fix.** Two versions are alike only if their digests are too (`shelf.alike`). The digest is noted beside a version when it is done. One
that has no note, as 0790001 left it, is read once when a version with the same listing comes.

**Cost.** That one read, on the first run after an upgrade. It comes before the switch.

**Test.** `TestNewBytesUnderAnOldETagAreANewVersion` fails on 0790001, where the hook never runs a second time.
`TestAnUpgradeKeepsTheHooksWork` is for the failed attempt.

**Tried.** Taking a version with no note for different data. A tester of the operator's tools showed that an upgrade then ran the hook
again, and that `--keep 1` removed the folder in use.

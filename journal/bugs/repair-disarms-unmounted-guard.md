# A repair or a forget disarmed the guard against an unmounted disk

**Showed.** The next `publish` dropped all the files of a disk that was away.

**Found by.** A model tester.

**Cause.** The guard first compared the mounts in the list, which every repair overwrote and no forget put back.

**Fix.** It goes by the last release's seal. The list's mounts count only if that is lost, and only a new release sets them. See [one client for readers and writers](../one-client.md).

**Test.** `TestARepairChangesOnlyWhereBytesLie`.

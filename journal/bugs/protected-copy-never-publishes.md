# A write-protected copy with a hard-linked snapshot could never be replaced

**Showed.** An agent that was not root failed with "permission denied" at every try, and stayed on the old version.

**Found by.** A tester of operations, on the first fix of [backup-made-read-only](backup-made-read-only.md). 0790001 did not have it.

**Cause.** The staged folder had been made read-only by the time that a file's own copy was renamed into it. That copy was also published before
the last pass had read it.

**Fix.** All copies are made before any access is set. If publishing has had to copy a file, it stops, and the last pass reads that file first.

**Cost.** None.

**Test.** `TestAWriteProtectedCopyWithASnapshotIsFollowed` and `TestACopyThatIsMadeAtTheSwitchIsReadBeforeIt` failed before the fix.

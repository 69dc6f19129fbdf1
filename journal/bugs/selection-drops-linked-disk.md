# Under a selection, files behind a link to an absent disk were deleted

**Found by** a model tester, on sources. Release dea0d410 has it too.

**How it showed.** `mete vault` followed a link to a disk, which was then unmounted. `get --include '*.fa'` exited with 0, and the
copy lost the files behind the link.

**Cause.** `checkStillFollowed` looked only at dangling links whose own names were selected.

**Fix.** It asks whether the copy has a selected file at or below the link.

**Test.** `TestSelectedFilesBehindALinkToADiskThatIsAwayAreKept` in internal/fleettest.

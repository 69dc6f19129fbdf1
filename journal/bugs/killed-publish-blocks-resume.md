# A killed `publish` left no room to resume

**Showed.** The same command failed for a full disk, beside a temporary file of 60 MiB.

**Found by.** A model tester.

**Cause.** Temporary files were deleted only once the release was listed.

**Fix.** Those that the plan's listing shows are deleted before the same bytes are written again, in any epoch. See [one client for readers and writers](../one-client.md).

**Test.** `TestAKilledPublishLeavesTheRoomToResume`.

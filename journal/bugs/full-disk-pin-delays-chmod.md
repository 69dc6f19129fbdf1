# On a full disk, a chmod after a pin may not reach the other versions

**Shows.** The disk has no free block. The operator closes one file in `current`, turns `current` to an older version by hand, and closes another file there.
That second file stays open in the other versions until there is room, and the agent logs that it cannot record a change. Without the first `chmod`, the second reaches them all.

**Found by** a model, while it made [an earlier fix](full-disk-keeps-old-versions-open.md).

**Cause.** Before the agent takes note of a pin, it must save the changes that were made in the version that `current` has left (`closeAsLast` in agent/access.go).
Until it can, it goes on watching that version, and not the pinned one.

**Why it is open.** If the agent took note of the pin anyway, the first `chmod` would never become an override, and a later release could open that file.
The agent would have to watch both versions, or hold the unsaved overrides in memory. Neither was built.

**Test.** `TestAChmodAfterAPinReachesTheOtherVersionsOnAFullDisk` has both cases, and the one with the first `chmod` is expected to fail.

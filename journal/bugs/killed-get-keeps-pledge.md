# A killed get kept the room of its whole copy

**Found by** a model tester.

**How it showed.** A `get` that had saved 0.25 MB left 85 MB taken, and a `get` to another output then failed on a full disk.

**Cause.** The room was held by a file with a name, which only the next run for that output removed.

**Fix.** The file is open and has no name, so its room comes back when the process ends. See [room.md](../room.md).

**Test.** `TestAKilledJobGivesBackItsPledge`.

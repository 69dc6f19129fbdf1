# The unmount of a disk that held only an agent's `versions` was taken for a deletion

**Showed.** `versions` was a mount point, or a link to another disk. When that disk was unmounted, the agent bought the dataset again, and wrote it beneath the mount point.

**Found by.** A tester of the agent.

**Cause.** The folder counted as away only if its lock and its link were gone, and both had stayed.

**Fix.** The agent notes the mount point that its versions lie beneath. If that is none any more, and the version in use is gone, it waits. Devices are not compared: a bind mount has its parent's, and a disk may come back as another.

**Cost.** One more `lstat` at each look at the folder.

**Left.** An agent that is started while the disk is away cannot know of it, as with its whole folder. Nor is it noticed if one mount is taken off another at the same point.
Only a record of the mount, kept on another disk, could tell the first from a deletion. That was not built. `TestAnAgentThatStartsWhileItsDiskIsAwayBuysNothing` is expected to fail.

**Test.** `TestAnAgentWaitsForADiskThatHoldsOnlyItsVersions`, which fails without the fix. It is skipped where no mount can be made in a namespace.

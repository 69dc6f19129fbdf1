# The unmount of a disk that held only an agent's `versions` was taken for a deletion

**Showed.** `versions` was a mount point, or a link to another disk. When that disk was unmounted, the agent bought the dataset again, and wrote it beneath the mount point.

**Found by.** A tester of the agent.

**Cause.** The folder counted as away only if its lock and its link were gone, and both had stayed.

**Fix.** The agent notes the mount point that its versions lie beneath. If that is none any more, and the version in use is gone, it waits. Devices are not compared: a bind mount has its parent's, and a disk may come back as another.
If the folder itself lies on another disk, the mount point is noted in its state, so an agent that starts while the disk is away waits too.

**Cost.** One more `lstat` at each look at the folder. If the disk is gone for good, and nothing is mounted in its place, a restart is not enough: the operator removes `current` first, as the message says.

**The whole folder.** An agent that starts while the disk of its whole folder is away sees just what a first start sees. So that mount point is noted off the disk: in `$STATE_DIRECTORY`, `$XDG_STATE_HOME/mete` or `~/.local/state/mete`.
The agent waits before it takes its lock, so nothing is written beneath the mount point. The message names the note, whose removal ends the wait. `TestAnAgentThatStartsWhileItsDiskIsAwayBuysNothing` fails without that.
The note is found by where `--out` leads, even through a link that dangles meanwhile (`TestAnAgentWaitsForItsDiskHoweverItsFolderIsNamed`).

**Left.** A user with no state folder that lasts and can be written has no note; the agent warns at its start if it cannot write one. It is not noticed if one mount is taken off another at the same point.

**Test.** `TestAnAgentWaitsForADiskThatHoldsOnlyItsVersions` and `TestAnAgentThatStartsWhileTheDiskOfItsVersionsIsAwayWaitsForIt`, which fail without the fix. `TestAnAgentDoesNotWaitForADiskThatWasGivenUp` shows what must not change. They are skipped where no mount can be made in a namespace.

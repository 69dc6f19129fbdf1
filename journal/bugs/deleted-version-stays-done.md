# An agent said done after its versions had been deleted

**Showed.** After `rm -rf versions/*`, `current` led nowhere, and `mete status` showed the agent as done. Only a peer's request or the weekly scrub would have told it.

**Found by.** A lead from a tester, and then on real processes.

**Cause.** Nothing looked at a version that was being served.

**Fix.** The agent looks for it every five seconds, or once in `--every` if that is less. If it is gone twice running the sync has failed, which `mete status` shows, and is made again.

**Cost.** One `lstat` in that time. A version that is moved away for longer is fetched again. A file that is deleted from a version is still found only as rot is.

**Tried.** Fetching it again whatever had happened. A tester unmounted the disk, and the agent filled the one beneath the mount point. So if the folder of its lock is gone too, it says so and
waits for that (`TestAnAgentWhoseWholeFolderIsAwayWaitsForIt`). A new version waits too (`TestAReleaseIsNotWrittenWhereAnAgentsFolderIsAway`), so an agent whose whole folder is deleted must be restarted.

**Test.** `TestAnAgentWhoseVersionIsDeletedSaysSoAndFetchesItAgain`, which fails without the fix.

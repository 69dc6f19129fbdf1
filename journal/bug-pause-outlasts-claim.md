# On a shared disk, a paused run went on to move another machine's files (narrowed, and open)

**Found by** a model tester, on the output, from reading the code. It shows in a test, and was not tried on two machines.

**Cause.** The [claim](bug-local-locks-publish-half-copy.md) was checked at three places. Syncs, renames and removals
followed each, and a pause could fall among those.

**Fix.** Every rename, link and removal through a state folder's `FS` now asks a fence just before its system call. The
fence reads the clocks, and looks at the claim if its renewal is overdue.

**Cost.** Two look-ups in a map for each such call.

**Left.** A stall of over a minute between that question and the server's execution of the call, or one that stops both
of the machine's clocks. Only the file server could refuse such a rename. Passing the stage through a folder that goes
with the claim would make it do so. That was weighed and not built, since each step of recovery would gain a place to look.

**Tests.** `TestAMachineThatWasPausedMovesAndRemovesNothing`. `TestAPauseInsideTheRenamePublishesNothing` is expected to fail.

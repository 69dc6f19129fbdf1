# On a shared disk, a paused run published another machine's unfinished copy

**Found by** a model tester, on the output, from reading the code.

**How it showed.** Two mounts of one folder kept their locks apart. One `get` was stopped for 75 s inside the rename of its stage.
The other took over with the next release, and its unfinished stage then appeared at the output.

**Cause.** The [claim](local-locks-publish-half-copy.md) is checked before each rename, but a stall can come after any check.
The rename named the stage by the name that the next holder uses too.

**Fix.** Every rename, link and removal still asks a fence, and an agent's switch of `current` now does too. For the stall after that
question, the file server has to refuse. So under a claim the stage first moves into a *gate*, a folder with a random name, and goes
to the output from there. What leaves the output goes into the gate. The next holder begins by moving each gate's contents back and
removing it. A late rename then names a folder that is gone.

To have the next holder give the stage a name of its own was weighed. Every reader of a state folder would have had to find that
name, and a late rename of the *output* into the state folder would still have taken the finished copy away. A gate is known in one
file, and is closed before recovery looks at anything.

At first an agent closed only the gates of the version that it worked on, so a repair that was saved in another's was bought again
(gate-hides-saved-repair, found by a model tester). It now closes all: `TestAnAgentClosesTheGatesOfItsOlderVersions`.

**Cost.** A folder, four renames and about ten syncs of folders for each publish, on disks that are not local.

Late pruning and late writes [were mended later](lapsed-machine-acts-on.md), as were [other late calls](late-call-outlasts-claim.md). One trial woke a paused
run while its successor was in its own rename, and the copy was right.

**Tests.** `TestAPauseInsideARenamePublishesNothing` stalls each rename of a publish and of a repair in turn.
`TestCrashAtEveryOperation` has three rows with gates. Also `TestAMachineThatWasPausedMovesAndRemovesNothing` and `TestAGateThatABackupBringsBackIsSetAside`.

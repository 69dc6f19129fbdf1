# Tests of e4c7020e that are gone, and what stands in their place

A model that had written none of these changes read each pair, and ran nothing. For the shared listings it read only the fleet tests.

| Gone | In its place | The reader's verdict |
|---|---|---|
| Nineteen tests of [shared listings](each-node-lists.md), in `listshare`, `plan` and `nightly` | `TestEachCopyIsOfTheTreeThatItsOwnNodeIsShown` | Most tested deleted code. **Two cases still apply, and the new file lacks them:** a mirror that lags on a second release, and a member whose listing is denied, stalled or interrupted |
| `TestAHolderThatIsCutOffAcrossAReleaseIsWaitedFor` | `TestWithNoRosterGetsStayForTheLastHolderThroughRestarts` | Stricter, on three nodes in place of five |
| `TestFailuresAtEveryCallToABucket` | `TestFailuresAtEveryRequestToABucket` | Stricter, but it injects no 503 without `Retry-After` |
| `TestDeadJobsKeepAtMostTwoCopies` | `TestDeadJobsKeepAllThatTheySavedWhileThereIsRoom` | Exact. The bound of two copies went on purpose |
| `TestARelayEncodesAfreshWhatADistrustedNeighbourSent` | `TestARelayPassesOnNoRecipeForBytesThatItHasNotStored` | No weaker, by an earlier reader |
| `TestAWaitNeedsAnHonestCheckOfEachMirror` | `TestAWaitNeedsEachAgentsOwnCheck`, `TestNoToleranceCoversAWholeMirror` | As strict for members. **Neither has** an unchecked follower among liars with no tolerance, or a follower that takes the operator's name |
| `TestWaitForgetsAFollowerBehindNATThatWentWithoutAWord` | `TestWaitCountsAFollowerThatWentWithoutAWord` | Rightly inverted. It checks the exit code, and not the cause |
| `TestWaitForgetsAFollowerBehindNATThatExitsWhileAllItsMembersAreDown` | `TestOneMemberCanPassOnAGoodbye` | **Not the same case.** A follower that exits in order while every member is down still counts as down, and no test or mark shows that now |

`TestIdenticalAnswersThatCostNoChunkAreAskedForTwiceAtMost` had been removed without need. It is back unchanged, and passes.

**The model in `TestNoSequenceOfRunsBuysAChunkThatTheDiskCanProve` is weaker,** even for the sequences that e4c7020e played. Its excuse `marked` is set by a run with hashes that follows a rename or a node's own seal.
It never ends, and covers every file, so a later run with no hashes may buy again whatever that node did not read itself. The earlier excuse ended when a run finished.
The program's own mark is now kept by file name, so the excuse should be narrowed to those files.
Commit 03d57218 does that, and a second reader has found it right. Each file that it excuses was excused before, so the test is only stricter, and no other check has changed.
The model is still weaker than e4c7020e's for the marked files, since the excuse never ends. That matches the program, whose facts about such a file name only its hash.

# Tests of e4c7020e that are gone, and what stands in their place

Comparing the names of all tests shows 31 that are gone. Two models that had written none of these changes read them. The first ran nothing. The second added the cases that were missing, and gave the verdicts below.

| Gone | In its place | Verdict |
|---|---|---|
| `TestAHolderThatIsCutOffAcrossAReleaseIsWaitedFor` | `TestWithNoRosterGetsStayForTheLastHolderThroughRestarts` | Stricter, on three nodes in place of five |
| `TestFailuresAtEveryCallToABucket` | `TestFailuresAtEveryRequestToABucket` | Stricter. It lacked a 503 without `Retry-After`, which is now a row |
| `TestDeadJobsKeepAtMostTwoCopies` | `TestDeadJobsKeepAllThatTheySavedWhileThereIsRoom` | Exact. The bound of two copies went on purpose |
| `TestARelayEncodesAfreshWhatADistrustedNeighbourSent` | `TestARelayPassesOnNoRecipeForBytesThatItHasNotStored` | No weaker. It guards against any neighbour's forgery, and not only a distrusted one's |
| `TestAWaitNeedsAnHonestCheckOfEachMirror` | `TestAWaitNeedsEachAgentsOwnCheck`, `TestNoToleranceCoversAWholeMirror` | As strict, now that the first has rows for an unchecked follower among liars with no tolerance. No node's check stands for another's any more, so taking the operator's name gains a follower nothing |
| `TestWaitForgetsAFollowerBehindNATThatWentWithoutAWord` | `TestWaitCountsAFollowerThatWentWithoutAWord` | Rightly inverted. It checks the exit code, and not the cause |
| `TestWaitForgetsAFollowerBehindNATThatExitsWhileAllItsMembersAreDown` | `TestOneMemberCanPassOnAGoodbye` | **Not the same case.** The old test was expected to fail. Such a follower [counts as down on purpose](bugs/missed-goodbye-fails-wait.md), and only the row above tests a goodbye that nobody hears |
| `TestAFirstHashAfterAChangeUnderAKeptETagBlamesNoPeer` | `TestAFirstHashAfterAChangeUnderAKeptETagFailsNoRun` | Both are expected to fail, and show that a new ETag is the way on. The new one runs in fake time, and also checks that the last run convicts nobody |
| `TestAHashJoinsMirrorsWithOtherMtimesUnlessPeersMayLie` | `TestAHashJoinsMirrorsWithOtherMtimes` | Stricter. The case that was expected to fail must now pass |
| `TestAnUnchangedFileIsLookedAtOnlySixTimesAfterItsImport` | `TestAnUnchangedFileIsLookedAtOnlyFiveTimesAfterItsImport` | Stricter, and otherwise the same |
| `TestNginxLinesAreReadAsJSONWouldReadThem` | `TestPlainEntriesAreReadAsJSONWouldReadThem` | Stricter. It has the same listing, a second reader and three more edits |
| `TestListsShareWhatIsEqualAndNothingElse` | `TestAPackedListAnswersAsItsSliceDoes`, and depot's `record_format_test.go` | Rightly gone. Lists no longer borrow each other's strings, and depot's test shows that only an equal list is shared |

The other nineteen were of [shared listings](each-node-lists.md), which are deleted. For those in `listshare` and `plan`, the verdict rests mostly on that.

| Gone | In its place | Verdict |
|---|---|---|
| `TestAListerWhoseMirrorIsBehindMisleadsNobody`, `TestAMirrorWhoseMarkerHasOvertakenItsDataMisleadsOnlyItsOwnReaders` | `TestAMirrorThatLagsOnASecondReleaseMisleadsNoOtherNode` | Restored, with every kind of release. Each row has one member lag, and not each in turn, since no member is the lister now |
| `TestAListerThatFailsCostsOnlyTime` | `TestAMemberWhoseListingFailsHoldsUpNoOther` | Restored, for a listing that is denied, stalls or is interrupted |
| `TestNoLiarDecidesAListing`, `TestAFileThatANodeIsStillServedDoesNotLeaveOnAnothersWord`, `TestANodeListsForItselfWhereItSeesAnotherTree` | `TestEachCopyIsOfTheTreeThatItsOwnNodeIsShown` | As strict on a first release. The lagging mirror covers a second |
| `TestAFewNodesListForTheFleet`, `TestAgentsShareTheListingOfEachChange`, `TestEveryMemberOfALargeFleetHasTheListersOfItsGroup`, `TestASharedListingIsBilledToItsListers` | None | They asserted the sharing itself |
| `TestAGetThatBeginsAfterAChangeIsNotGivenAListingThatBeganBefore`, `TestAListingBeginsAfterTheQuestion`, `TestAListingIsTakenOnlyUnderANewMarkerThatBothNodesSee`, `TestAListerIsNotBelievedForEverThatTheTreeIsChanging`, `TestALiarCostsOnlyTime`, `TestALiarCannotHaveTheTreeListedWithoutEnd` | None | No node takes another's listing, or lists for another |
| `TestEveryPartOfAListingTravels`, `TestAListingThatIsCutShortIsRefused`, `TestAListingThatNoVaultCouldGiveIsRefused` | None | They tested a deleted message |

`TestIdenticalAnswersThatCostNoChunkAreAskedForTwiceAtMost` had been removed without need. It is back unchanged, and passes.

**The model in `TestNoSequenceOfRunsBuysAChunkThatTheDiskCanProve` is weaker,** even for the sequences that e4c7020e played. Its excuse `marked` is set by a run with hashes that follows a rename or a node's own seal.
It never ends, and covers every file, so a later run with no hashes may buy again whatever that node did not read itself. The earlier excuse ended when a run finished.
The program's own mark is now kept by file name, so the excuse should be narrowed to those files.
Commit 03d57218 does that, and a second reader has found it right. Each file that it excuses was excused before, so the test is only stricter, and no other check has changed.
The model is still weaker than e4c7020e's for the marked files, since the excuse never ends. That matches the program, whose facts about such a file name only its hash.

## Changed tests that the second reader also read

| Change | Verdict |
|---|---|
| `plan_bill_test.go` | 244d391d held a later sync's data only to the ceiling. 2b79a328 holds it to the forecast again, and kills nodes where it stopped them. Nothing is lost |
| The loan tests since 454b74cf | Two tests that were expected to fail must now pass. The slow lender's plays five nights for each of three rows where it played up to thirty, and gives the borrower 20 s in place of ten minutes. The rest are additions |
| `agent-room-datasets.txtar` | It no longer seals a short file that the agent could see first. Every check is unchanged |
| 6aa6a348 | It adds four sequences, and has a unit test catch one planted bug. The fleet test that caught it still runs |
| c3b24ddc | Stricter, since six tests no longer skip. Fleet tests take a disk for 4 GiB at most, so they still need some 600 MiB free |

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

## Changed tests since 370cc5ae

Another second reader read each removed or changed line, and ran only the planted bug of the last row.

| Change | Verdict |
|---|---|
| `debris.sh` and `bystander.sh` (ba6ca89a) | As strict for `--prepare`, with the same checks, and `debris.sh` no longer waits for the agent to see the file. **Weaker for `--hook`,** whose two runs are gone. The cut file is now the marked `rerun-hook-meets-cut-files`, and `moved.sh --hook` shows that a file is kept. Without `--delete-foreign` they now need the operator's step; see [who made a file](who-made-a-file.md). e4c7020e had neither script |
| `leftovers_test.go`, `writing_linux_test.go` (ba6ca89a) | Rightly gone with the watch of `/proc`. The new table has ten rows for five, and checks the deletion itself. Its rows now require that [one copy stays](bugs/twice-moved-file-is-deleted.md) |
| `TestAnOpenFileCacheDoesNotPassForATimeZone` (2957f9b5) | **Weaker by one row.** "Alone, just replaced" went with the wait that it tested, so that old file passes again. A1 lists the case, and the row "all an hour older" marks the same vault at another age. Stricter about stalls: a sound tree must be prompt after ten minutes, where it was a day. e4c7020e had no such test |
| `TestKillsDoNotTakeTheReadsOfAListPastTheCap` (c54c8971, 3da600d4) | As strict. The first night's row still sends no headers and demands exactly two reads. Its kill comes one second of fake time later, so it no longer falls in the instant after the request. The other two rows are new, and one is marked |
| `purged_cache_test.go`, `flips_test.go`, `sim/afresh_test.go` (aad7464e) | **Weaker than at 370cc5ae,** since they went back with the fix that they tested, and the two bugs are marked and listed. Against e4c7020e, the first only gains lines and the second is unchanged |
| `holds` in `goodbye_test.go` (e85b1046) | As strict for what its callers ask, which is whether a run is still expected. The test of the ghost would no longer see one that was taken as having left |
| `granted_test.go` (2c621b13), `closing_test.go` (dad6f8f2) | Stricter. Each old row keeps its checks, though the second's now run with `--keep 3` |
| `paid_once_test.go` (f8007476) | As strict. Only the new marked test is lenient |
| `rumours_test.go`, `united_test.go`, `stale_etag_test.go`, `inherit_test.go` | As strict. Helpers gained arguments or a switch that the old callers leave unset, and one call lost an argument |
| `TestRareSequencesThatOnceBoughtAChunkAgain` (46de2f6e) | Seed 31101389 went with a fix that gave a wrong copy. [A narrower fix](bugs/rare-sequences-buy-again.md) has brought the seed back |
| The marked test of `replaced-run-returns-as-ghost` (025be119) | It replaces sixteen runs in place of one, since the bug does not show for each. The check is unchanged |
| The planted bug "a clone's original taken for absent" (e640d8e8) | As strict. It was fitted to a changed line, and a run shows that its test still catches it |

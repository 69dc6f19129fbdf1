# Tests that have changed since dea0d410

A fault test that fails must not be changed so that it passes. One that is wrong is replaced by one as strict, and somebody else checks that.
These verdicts are by a model reader that wrote none of the changes. It read the changes to tests, checkers and planted bugs, and ran the old form
of those that it doubted. It read as far as 2809a008, and did not review new tests as such, or the fixes. "(new)" marks a test that was added after dea0d410 and changed later. Nothing in `scenarios` has changed.
The last two sections are by other readers, and take precedence over the rows above them.

## Weakened, and left so

| Test | What it no longer demands | Why it is not restored |
|---|---|---|
| `TestVisitsInEveryOrder` | That a peer under the quorum rule finishes beside hosts that do no more. They now get every piece once the visitor lacks only votes, and the search does not show that they would. | The old form fails for both quorum fleets that were run. An own read now needs its quorum, so this is a cost of that fix. |
| The planted bugs "a misled peer that keeps its reads" and "its verdicts" | That a simulated fleet notices. A test of one peer's state catches both. | By their author's account the fleet now finishes with either. |
| `TestItAgreesWithItsTwin` | A verdict on the vouch of an exposed peer whose vote the ledger has dropped. The rest follows the new rule, and is stricter about done. | Without the exception it fails at seed 9 of the checksum rule, where the peer wants such a vouch again. |
| `TestTheBillForASealThatIsAheadOfItsUploadEnds` (new) | One release's cost for both peers together. Each may now spend that. | Its author saw 124 reads against 120. |
| `TestASmallSealCannotUnfoldToMuchMemory` (new) | Refusal above 32 MiB. Its seals grew with the limit, and the case of long names has gone. | That limit [refused sound seals](bugs/old-seal-of-links-refused.md). |
| `TestAgentsOnS3` | That files which are uploaded again with the same bytes are reused. It now uploads only what has changed. | In the old form nothing is reused, against 309 kB. Outside AWS the [time of writing](time-of-writing.md) is now part of a version. `TestOnlyAWSItselfIsSparedTimesOfWriting` shows that AWS is spared. |
| `TestTheSameBytesUploadedAgainCostTheFleetOneCopy` (new) | That the job keeps its ID, so that mirrors share it. | The old form fails. That is the open bug `mirrored-buckets-split-fleet`, which has a marked test. |
| `TestAFollowerReadsNothingOfAnObjectThatIsUploadedAgain` (new) | That the follower finishes beside a member that lingers from before the upload. The member is now run again. | In the old form the follower has another job, and waits. That is what is left of `midsync-reupload-strands-member`, which has a marked test. |
| `TestFleets`, `TestPlanIsBorneOut`, `TestNoForgeryIsRelayed`, `TestLimitFlags`, `TestStatusPage` | That peers meet the deadline at the default niceness of 10. They run at 1, since `TestFleets/crashes` [missed it on a busy machine](lab-fleets-and-slow-syncs.md). | It only changes their share of a machine that has other work. Limits, seeds and timelines are the same. |
| The simulator's check that no peer gives up on a sound job | That a misled peer under a seal does not fail. | That is the open bug `seal-fails-stale-peer`, and the night must go on for the other peers to be judged. No drawn night has such a peer. |
| `TestDroppingAWrongHashInMidSyncCostsOnlyTheSecondReads`, formerly marked | That a chunk which was kept on one read is not read again. It may be read once more, and must not have been called saved. | Under a wrong hash only a second read can verify it. `unjudged-saved-is-rebought` stays open, with another marked test. |
| `TestChecksumsThatCameBeforeTheirDataStopNoLaterRun` | Real processes on nginx. It now runs in fake time. | It was moved for a fix that has been undone. It has its mark and its three nights again, and shows the bug. |
| `TestADatasetStartsOnceItsMissingListHasCome` (new) | That an agent takes a `--files-from` that comes late. Another test wants it refused until a restart. | The agent could keep half of such a list. |
| `TestAnAgentKeepsTheReleasesThatWereLastInUse` (new), in part | At most three folders in all. A fourth is allowed if it is a standby. | A release that returns needs one. |
| `TestALiarGetsNoNewSeedsOutOfAnUploadThatOnlyItSees` (new) | That a liar under checksums is failed after 3 tries. It gets 36, as under a seal. It now gets no new seed at all, which is stricter. | An upload under checksums may take as many steps as one under a seal. |
| `TestAnUnpackedBackupWithNoHistoryIsNoRollback` (new) | Anything on a disk with no times of birth, where it now skips. | [The fix](bugs/backup-passes-for-rollback.md) went by change times, so a `chown` undid a rollback. It now needs times of birth. |
| `TestAFleetThatItsMirrorsSplitUnitesUnderItsHashes`, `TestAFleetThatUnitedWithALaggingMirrorFinishesOnceThatCatchesUp` (both new) | 300 chunks, and six members in the first. They have 60, and five. | No reason was given. The old forms pass, but took one to three minutes on a busy machine. |
| `TestALaterRunWalksOnceOnlyIfThatShowsAllUnchanged`, two new rows | The count of walks where folders answer alike and the tree changes. The rows of dea0d410 stand. | No reason was given. The mock times its change by a count of listings, which repeats would move. |

## Weakened, and restored

| Test | The gap, now closed |
|---|---|
| `TestAMemberThatStartsAfterARepeatedUploadJoinsTheRest` (new) | It gained `--skip-weak-checksums` as it lost its mark. Its own case runs without that again. The member may report a mismatch before it joins. |
| `TestFleets`, `TestPlanIsBorneOut` and the lab's other fleets | After a missed deadline their disks were moved to memory. That hid the time of syncs, where one run took 26 s against 13 s for dea0d410, and on tmpfs mete takes other paths. They are back on the disk. |
| `TestAGroupThatWasShutOutBeforeARollbackStaysOut` (new) | It now changes the owner too, and stops the agent. `TestAChangeOfGroupAloneOutlastsARollbackBesideARunningAgent` has the old case. Both want mode 750 with the new group, since 700 shut that out too. |
| `TestASealThatComesAfterAStopInMidReadCostsNothingSaved` (new) | It was deleted as a duplicate, but in the other test every answer arrives. It is back. |
| `TestFieldsHasAllOfAFile` | It allowed a `File` of 112 bytes. It wants 104 again. |
| `TestAnAgentKeepsTheReleasesThatWereLastInUse` (new), in part | It allowed any four folders for a file that comes and goes. It wants three again, besides one standby. |
| `TestAsManyNodesReadAsThereAreSeatsAndEachZoneHasItsPart` | It wanted two readers in each zone on only four seeds of eight. With [the fix](bugs/seats-stay-uneven.md) it wants them on all. |
| `TestNobodyIsLeftBehind` (new) | At a late seal it ran the members that had left again. With [the fix](bugs/late-seal-strands-last-nodes.md) they stay away. |
| `TestAStrongerDeclarationReusesOnlyOwnReads` | It bounded reuse only by the peers' own counts of reads. Under the direct rule the vault must now have served each peer each chunk. |
| `TestARestoredStageOfAnOlderSyncIsNotPublished` | For the same job it checked the copy only after a second run, which could have mended it. It still lets the stray be set aside. |
| `TestAFileThatMatchedItsChecksumOutlastsAStrongerDeclaration` | It let a whole file of an unfinished copy be kept, and had no such file with wrong bytes. |
| `TestALyingFollowerMovesNoTotalAndCanBeTolerated` | It asked a helper function, and not for the verdict of `--wait`. |
| `TestStageAmongLiarsEndsOnceTheRestAreStranded` (new) | The case of a spent overdraft had replaced that of the defaults. Both run. |
| `TestANewMarkerIsHeededAtOnceAfterManyThatChangedNothing` (new) | It had lost its last step, the switch to a real release. |
| `TestPlantedViolationsOfEachFormAreCaught` | When a row's verdict changed, nothing showed any more that early reads go on the new round's bill. The checker passed with that logic taken out. A new row fails without it. |
| `TestALaggingMirrorIsSeenBehindAnHTMLIndex` (new) | Its mark went when the mock's index gained times, but its own case, an index with none, still ends with the old file. That case is marked again, under assumption A1. |
| `TestAFollowerReadsNothingOfAnObjectThatIsUploadedAgain` (new), in part | Its total could not tell whether the member or the follower had read. The follower again starts first, and must read nothing. |
| `TestARunThatPassesOverARewrittenObjectDoesNotHideIt` (new) | It now gives its list before the rewrite too. `TestAListThatIsFirstGivenAfterARewriteDoesNotHideIt` has the old order. |
| `TestEachUploadOfTheSameBytesHasItsOwnCeiling` (new), and three tests of a rewritten object that fails its sum | They took any message with "max-reads" or "checksum". They want the ceiling of 100, or the vault's MD5. |

## Rightly changed

- **An object whose time has moved is read again:** the two tests whose names ended in `CostNothing` and `CostsNothing`.
  The three tests of a constant ETag that demanded a refusal now demand the new bytes. `TestAnObjectThatIsRewrittenUnderItsETagIsNotCalledDone`
  wants every peer to fail the stale sum. Its case with no note went with the note.
- **A peer keeps what it paid for:** `agent.txtar`, `TestTheDirectRuleKeepsWhatThePeerReadUnderAnotherRule`, `TestOwnReadsOutlastAStrongerDeclaration`,
  `TestAJobThatComesBackHasAllThatItPaidFor`, the count of reads under more liars, and the two tests of a bad block in a journal. Each had demanded a loss.
- **Convicts lower no quorum, and exposed peers still vote:** the ledger's and the budget's models, the two tests of a pardon, and the planted bugs about convicts.
- **An outvoted peer cannot tell whose fault that is:** `TestAMisledPeerThatFailsLeavesNoContestedReadAsSaved` and the helper `refutation` need more votes to reach their failure.
- **What may be a user's is kept:** `output-planted.txtar`, and `TestARepairWithNoRoomForACopyKeepsTheFilesAccess`, whose old case
  [is now refused](bugs/full-disk-repair-destroys-edit.md).
- The new job of `TestARestoredStageOfAnOlderSyncIsNotPublished` had demanded that a stray be deleted. Exactly that file must now be set aside.
- `get-handover.txtar` had demanded status 1 for a malformed address, where the manual says 2.
- `TestWhereHostsMayLieTheRosterNeverShrinks` had demanded that any wait end the run.
- `TestAForgeryThatWasImportedUnderADrawnSeedIsNotBelieved` passes on another record than before. The case that still fails keeps the mark of an open bug.
- `TestAPatternForHostsAdmitsNoURI` (new) had demanded that `spiffe*` admit no URI, which dea0d410 admits. A pattern that ends in a domain still admits none.
- The tests that drop a hash in mid-sync had waited for `saved` of chunks that nothing had verified. They wait for those chunks in the record.

These tests have gone, or lost their names:

| Old name | Replaced by |
|---|---|
| `TestABadBlockInTheJournalCostsOnlyWhatItRecorded` | `TestABadBlockInAnUnfinishedJournalCostsNoPiece` |
| `TestAStrongerDeclarationReusesNothing` | `TestAStrongerDeclarationReusesOnlyOwnReads` |
| `TestTheDirectRuleReadsWhatAnotherRuleHadSaved` | `TestTheDirectRuleKeepsWhatThePeerReadUnderAnotherRule` |
| `TestAnObjectOfOnePartThatIsUploadedAgainCostsNothing` | `TestAnObjectOfOnePartThatIsUploadedAgainIsReadOnce` |
| `TestTheSameBytesUploadedAgainUnderACheckedETagCostNothing` | `TestTheSameBytesUploadedAgainUnderACheckedETagAreReadOnce` |
| `TestAPardonUndoesWhatConvictionsSettled` | `TestConvictionsSettleNothingAndAPardonUndoesThem` |
| `TestAnObjectOfOnePartThatIsUploadedAgainIsComparedOnce` (new) | `TestAnObjectOfOnePartThatIsUploadedAgainIsReadOnce` |
| `TestTheSameBytesUploadedAgainUnderACheckedETagAreComparedOnce` (new) | `TestTheSameBytesUploadedAgainUnderACheckedETagAreReadOnce` |
| `TestOneRewrittenChunkIsSeenByTheFleet` (new) | The "one chunk" cases of `TestAnObjectThatIsRewrittenUnderItsETagIsNotCalledDone` |
| `TestALaggingMirrorIsSeenBehindAnHTMLIndex` (new) | The HTML case of `TestAFileFromALaggingMirrorIsRefused`, and `TestALaggingMirrorIsSeenBehindAnIndexWithNoTimes` |
| `TestStageWaitsForTheSealOfAReleaseThatComesInMidRun` (new) | `TestStageWaitsForTheManifestOfAReleaseThatComesInMidRun`, which has four cases and checks the copies |
| `TestDroppingAWrongHashInMidSyncKeepsWhatWasSaved` | `TestDroppingAWrongHashInMidSyncCostsOnlyTheSecondReads` |
| `TestAPauseInsideTheRenamePublishesNothing` (new) | `TestAPauseInsideARenamePublishesNothing` |
| `TestAVersionHasNoInodeThatItsMountMadeUp`, `TestAServerOnFUSETellsAReplacedFileByItsInode` (both new) | `TestAVersionRestsOnlyOnWhatItsMountKeeps`. Where a server leaves the inode out, it must not vouch for the version |
| `TestAVersionWithNoChangeTimeShowsThatInItsETag` (new) | `TestAServerDoesNotTrustAnImagesTimes` and `TestAVaultVouchesForNoVersionThatHasNoChangeTime` |
| `TestAReleaseThatMendsOnlyALinkOfADeletedVersionEndsTheRollback` (new) | A case of `TestAReleaseThatMendsNoBytesOfADeletedVersionEndsTheRollback` |
| `TestAStrangerCostsFewLooksOfAPeerThatWaits` (new) | `TestAStrangerCostsAWaitingPeerFewLooks` |
| `TestAJobGetsUnderWayThoughTheRosterKeepsChanging` (new) | `TestASyncFinishesBetweenTwoRosters` |

## Marks that were removed after 70d0f483

Unless the fix was undone, an ordinary test now asserts the marked case, with the exceptions in the tables above.

| State | Bugs |
|---|---|
| No mark is left | `left-out-seal-rebuys-bucket`, `reused-seal-misses-older-overwrite`, `fuse-seal-refused-by-vault`, `rerun-under-lagging-listing-blends`, `reopened-source-stays-closed`, `mended-mode-passes-for-rejected` |
| No mark is left, and the tests use stand-ins | `vault-on-squashfs-keeps-old` mounts no image. `pause-outlasts-claim` sets the store's claim by hand, and [its entry](bugs/pause-outlasts-claim.md) lists late calls that are not covered |
| The mark has moved to a case that still fails | `release-leaves-running-follower`, `midsync-reupload-strands-member`, `third-change-rebuys-own-reads`, `unjudged-saved-is-rebought`, `deleted-version-loses-chmod`, `backup-passes-for-rollback` |
| The fix was undone, its own tests went with it, and the mark is back | `early-checksums-stick`, `purged-cache-still-fails-fleet` |

`TestAnOwnReadOutlastsTheHashThatTiedItsFile` was rewritten as it lost its mark. Its old form was run, and the bug no longer shows there.

## As strict, or stricter

- `.ci/run` runs the same tests at the same sizes, and the same packages under the race detector. It runs fewer packages at once, and gives more tests a process each.
  So tests meet less load by chance, and the detector sees no race between two tests of a package that uses fake time.
  Under the detector `internal/fleettest` keeps its files in memory. The last step still runs it on the disk.
- The simulator's checkers excuse more only on nights with `Misled` peers, and no night of dea0d410 has any.
  On those nights `checkForget` trusts the peer's own ledger as to who is exposed, so it would not notice a wrong count there.
- The audit has two more checks. It also adds two power cuts to some variants, so their old seeds no longer replay the same night.
- `TestStatusWaitsForGetsThatLinger` was deleted, and is back word for word.
- The audit now holds a peer to `paid-once` across the rounds of a stage.
- `seal.txtar` wants a bill of one read for a late seal, where it wanted two. `TestNoStepDestroysWhatAUserHasMade` runs the rows that it skipped.
  `TestAMisledPeerKeepsUpOnSlowLinks` fails outright at four times a sound peer's time.
- Three marked tests became ordinary ones: `TestLeavingOutAPartialListOfChecksumsCostsNoReads`; `TestTheLastMemberServesAFollowerUnderALateSeal`,
  whose old form also finishes; and `TestANewRunWaitsForThePortOfTheLastRunsPeer`, whose forerunner is now a real peer and not a bare socket.
- The three planted bugs about a gate's debtors, and "nobody stays for a follower", were run in their new text, and each was caught.
- Ten planted bugs whose meaning, test or complaint had changed were run, and each was caught. The others only follow the code's new text.
- `TestAFailedPeerMovesToASealThatIsMendedWhileItReadsTheTable` had assumed an order of two requests, which its vault now enforces. Its assertions are the same.
- The planted bug "a contradicted piece read for ever" moved to the line that a member now passes first, and the same search catches it. Nothing is planted in the old line any more,
  which followers still reach. That change has had no second reader.
- The other changes add cases, or follow a new signature, message or mock.

## From e3f61e5e to 1a8a3d0e

A model developer read these, and wrote none of those in the table. No test that e3f61e5e had is weakened.

| Test or checker | Change | Verdict |
|---|---|---|
| `TestOneNodeThatBlamesASoundSealFailsNoOther`, `TestHoldersWaitForVacantSeatsBesideAFailedNode` | The stale nodes start two minutes early. With seats there are two of them, and the first test has six nodes for four. | Right. The old forms demanded that the stale node fail, which was the bug. Their old fleets and timing were run, demanding that it finish instead, and passed. |
| `TestAPeerThatFindsTheSealWrongStays` | The peer may fail only once two others have complained. | Right, for the same reason. |
| The audit's true-count | A new job that finds the true copy published counts from zero. | Right. The check applies only while there has been one version, so that copy is this night's. A new test holds the four cases beside it. |
| `TestTheLiarsTakePart` | No chunk is withheld, and the conviction may come after `done`. | As strict: it still demands a conviction and no violation. It passed five runs. |
| `TestFleets/the_adversary` | It demands a caught liar again. | Stricter. By its author's account it had failed 3 runs of 120 before the lab waited after `done`, for a cause that was not traced. |
| `TestAHostThatAloneLacksTheMarkerAfterAReleaseFails` | It has lost its mark, and its mock hosts follow the new rounds. | Right, and it has two more cases. Its old mock was not run. |
| `TestAFileThatIsServedOlderThanItsIndexShowsIsNotCopied` (new) | Except on lighttpd, `get` now fails where it waited, and `--skip-unfit-seal` lets it finish while the cache is stale. | Weaker than its first form, since the fix itself changed. Without that flag it still demands that nothing stale is published. |

These lost their marks, and demand at least what they did: `TestAPageOfASealOutlastsANewRoster`, `TestAPeerBehindAStaleCacheFinishesUnderASeal`,
`TestAFollowerOutwaitsARestartOfAllButAStaleMember`, `TestANodeWithNoRosterFinishesAfterARepeatedUpload`,
`TestAFollowerFinishesBesideAMemberThatLingersFromBeforeAnUpload`, `TestALateCopyOfAnAnswerDoesNotAnswerTheSameRequestAgain`, and the denial in `TestOneOddAnswerEndsNoGet`.

The reader made three changes itself, so the next section judges those. Two planted bugs follow moved code, and were run and caught. A test's mount moved
into a helper. And `TestTheHookRunsAgainIfItsVersionIsFetchedAgainWhileItRuns` (new) got a mark when [its fix was undone](bugs/refetch-in-hook-loses-index.md).

## Those three, and from 1a8a3d0e to 05b7a836

A model that wrote none of these read them. One demands less than it did, and none had its limits, timing, workload or seed eased.

| Test or checker | Change | Verdict |
|---|---|---|
| The planted bugs "an import that takes every read for confirmed" and "a file with another time is linked" | One names another file, and the other matches new text. | As strict. They plant the same faults, and both were run and caught. |
| `TestGetAndVerifyAgreeOnADiskThatKeepsNoModes` | Its mount moved into a helper. | As strict, with the same flags and assertions. It ran, and was not skipped. |
| `TestTheHookRunsAgainIfItsVersionIsFetchedAgainWhileItRuns` (new) | It is now expected to fail. | Weaker, and rightly so, since the fix was undone and the bug is listed. It checks the same file at the same moment. |
| `TestTheNextReleaseIsClosedWhereABackupOfAKeptVersionWas` (new) | It has lost its mark. | Right. It demands the same mode. |
| `TestASlowReadThatHasRoomOutlastsOneThatHasNone` (new) | It has lost its mark, and also demands that a stalled read ends the run. | Stricter. It shows that the run goes on for the slow read, but not that this read is then saved. |
| `TestACopiedDiskThatNamesNobodyGivesNoReadASecondVote` (new) | Its check moved into a helper. | The same check. |
| `TestWaitForgetsAFollowerBehindNATThatWentWithoutAWord` (new) | It marks a second bug. | Right. It cuts the follower off as it stops, which stands for both. It plays neither a kill nor a member's restart. |

This reader then moved the setup of `TestNoSequenceOfRunsBuysAChunkThatTheDiskCanProve` and of `TestNoOutputIsBegunBeneathAMountPointWhoseDiskHasGone` into helpers, so that marked tests could share them.
Their seeds and assertions are the same. Those moves have had no second reader.

# Each mended wrong answer, loss and hang has a test that fails on a45b5564

A test that has never failed may test nothing. So each bug below was traced to a test, and to evidence that the test fails on the last release.

## Bugs that outside checks found

Each of the 15 outside checks was run on the program a45b5564, and each showed its bug. Each test was then compiled into a checkout of a45b5564, as the test was first committed, and run there.

| Bug | Test | On a45b5564 |
|---|---|---|
| built-image-keeps-old-bytes | `TestAVersionRestsOnlyOnWhatItsMountKeeps` | It believes a change time with no fraction, and the times of a read-only disk |
| pruning-deletes-running-jobs-data | `TestAHeldVersionIsPrunedOnlyOnceItIsLetGo` | The held version is deleted |
| skipped-seal-waives-other-guards | `TestAFolderWhoseDiskIsAwayIsNotEmptied` | `get --skip-unfit-seal` exits with 0 |
| decimal-comma-multiplies-size | `TestSizes` | `0,500MB` is read as 500 MB. The test needed one conversion of a type |
| bare-folder-exclude-does-nothing | `TestAnExcludeLeavesOutTheFoldersThatItMatches` | `raw` leaves out nothing |
| bill-counter-restarts-each-release | `TestTheCountOfChunksOutlastsAJob` | It fails on the page of metrics after two syncs |
| alerts-miss-stale-node | `TestTheAlertsFire` | **Not run,** because that release has no file of alerts. The outside check takes them from its manual, and none of the four fires |
| datasets-share-room-and-jam | `shared.sh` in `agent-room.txtar` | A sync fails for a full disk |
| join-node-lacks-dataset, join-node-without-dataset-hangs | `TestNodesMeetThroughANodeThatLacksTheirDataset` | A node never gets its second dataset |
| archived-blob-strands-fleet | `TestAFileThatNobodyMayReadStopsEveryPeer` | A peer never exits |
| expired-keys-hang-get | `TestAnExpiredSessionIsWaitedForOnlyIfItCanBeRenewed` | Expired keys in the environment are waited for |
| broken-google-key-hangs-get | `TestCredentialsThatCannotWorkAreFinal` | A broken key is waited for |
| saved-hub-token-goes-unread | `TestTheTokenIsFoundWhereTheHubsClientFindsIt` | The renewed token is not read |
| rollback-waits-ten-minutes | `TestAgentsReturnAtOnceToAKeptReleaseThatTheVaultNoLongerServes` | The agents stay on the bad release |

## Bugs that a45b5564 listed itself

Each of these had a test in a45b5564 that was marked with `knownbug.Expect`. That mark fails a test unless the bug shows, so the release's own passing tests show that the check failed there. No test below has the mark now.

| Bug | Test now | The marked test of a45b5564 |
|---|---|---|
| vault-trusts-fine-times | `TestAVaultInMemoryServesItsHashes` | The same |
| lagging-mirror-mixes-releases | `TestAFileWithNoHashComesOnlyFromAMirrorThatIsSeenToBeCurrent`, which was also run on a45b5564, and failed | `TestALaggingMirrorIsSeenBehindAnIndexWithNoTimes` |
| unsampled-digest-goes-unchecked | `TestADigestThatOnlyReadsShowKeepsDamageOutOfEveryCopy`, likewise | `TestADigestThatOnlyReadsShowChecksAFileOfSeveralPieces` |
| late-call-outlasts-claim | `TestALateRemovalCostsTheNextHolderNothing`, and `TestAHolderThatCannotCopyAFileStopsAndSaysHowToGoOn` | The first, and `TestALateWriteMissesAFileThatThereIsNoRoomToCopy` |
| nameless-disk-doubles-bad-read | `TestACopiedDiskThatNamesNobodyGivesNoReadASecondVote` | The same |
| imported-forgery-stays | The rows "dea0d410" of `TestWhatAnEarlierReleasesQuorumsSettled` | `TestAForgeryThatWasImportedTwiceIsNotBelieved` |
| seal-reopens-closed-folder | `TestAFolderOfAVaultThatIsClosedAfterSealingArrivesClosed` | The same |
| idle-chmod-goes-unseen | `TestAnOverrideKeepsClosedWhatTheSourceOpens`. It tests the way on, since no program can see a `chmod` that changes no bit | `TestAChmodThatChangesNoBitStandsBelowTheTop` |
| deleted-version-loses-chmod | `TestAFileStaysClosedThoughItsVersionIsDeletedBeforeTheRollbackIsSeen` | The same |
| backup-passes-for-rollback | `TestARestoredBackupPinsTheLinkOnlyIfItLacksTheRecord` | `TestABackupThatIsRestoredInPlaceIsNoRollback` |
| refetch-in-hook-loses-index | `TestTheHookRunsAgainIfItsVersionIsFetchedAgainWhileItRuns` | The same |
| stray-goes-with-lost-record | `TestAFileThatIsAddedToAnEarlierJobOutlastsThatJobsRecord` | The same |
| wait-asks-lagging-mirror | `TestWaitHasEachMirrorChecked` | The same |
| returning-liar-redraws-stage-seed | `TestAllTheSeedsThatAReturningLiarGetsShareOneRisk` | `TestALiarThatComesBackWhileTheRestWaitGetsNoNewSeed` |

[The second reading](changed-tests-reread.md) compares each renamed test with its heir.

## The two tests that asked for less

- The simulator no longer lets a misled peer under a seal give up, unless a test says that the peer has nobody to ask. So `TestDrawnNightsWithStalePeersUnderASeal` demands that none fails.
- The lab's peers run at mete's default niceness again.

# The changed tests, read by a second model

A test or an outside check may be replaced only by one as strict, and someone who did not make the change must confirm that.
A model read the diff of every test, scenario, simulator rule and outside check that was changed or deleted since a45b5564, beside its author's stated reason.
It also listed the test functions and planted bugs that no longer exist, and looked for each one's heir. These verdicts are model-labelled, and come from reading, not from running mutants.

**The last commit read is 13bff386.** The reader's own changes, to the tests of the cloud stores, were read by a third model, which found none looser than in a45b5564.

## Sound
| Change | Why it asks for no less |
|---|---|
| `--skip-unfit-seal` became `--allow KIND` in about fifteen tests | Only the flag changed. One test gained two refusals |
| Marks of known bugs were removed | Each test now demands the good outcome |
| The tests of a lagging mirror, and of the inference of time zones | The inference is gone. A table of fifteen mirrors refuses every lagging one that the old tests had, and more |
| The tests of `mete vault` on images and FUSE | The vault now hashes such files. The new tests change bytes through a mapping, which the old ones expected to fail. Former ETags are no longer given, which costs one more read and is in the changelog |
| A moved `current` is `pinned`, not `failed` | A deliberate change of the event. A backup that lacks the record is now a reported pin, and whole backups are new cases |
| The tests of pruning under a hook | The race that one tested cannot occur, as one goroutine now prunes. A race with holds took its place |
| An agent that has lost its claim no longer logs a refused pruning | The test still checks that the version stands after two runs of the hook |
| A takeover with no room now stops | Deliberate. Its heir tries four failures, and the crash test moved and gained power cuts. Two tests no longer run on the disk in memory |
| Another protocol is refused, a job's ID has no modes, and `stage`'s seeds share one risk | Each asserts the new rule as exactly as the old |
| The simulator excuses fewer misled peers, and the lab runs at the default niceness | Stricter |
| An unknown name that gets 502, and a marker that is a link to nothing | Not mended. The expected failures became tests of the refusal and its way on, and the manual states both as limits |
| The tests of `replica`, ported to the log of facts | Their helpers now drive the depot, where they wrote marks by hand. Rows that changed follow from deliberate rules: a rotten piece is no longer recorded, and a guest's repairs have their own facts. The table of `job.Covers` has heirs in `facts` and `replica` |
| The crash test of the conversion takes 2 seeds by default, where it took 4 | CI runs it at full size, with 8 |
| The fault tests of `publish` stop at every third step by default | CI runs them at full size, which takes every step |

## Asked for less, and restored
The reader found three gaps in the port of `replica`'s tests, and the author closed each before it landed.

- Nothing checked that a job with no hash does not serve another mirror's copy in place.
- A loop over a piece's guesses asserted nothing if there were none.
- Nothing checked that a grown fleet distrusts what a follower took on a lone member's word.

## Asks for less, with a reason
| Test | What is no longer shown | Reason |
|---|---|---|
| `TestAJobThatComesBackHasWhatItHadJotted` | That a spot check, or a page of a seal's table, survives if it was only in the unsynced log | An entry with no fact is no longer trusted. At worst that chunk or page is read again |
| `TestADeferredVersionGivesAFileThatNoNewerHas` | That a version which can add nothing is not opened | No finished version's job is opened any more, only its log and outline |

## Outside checks
| Check | Diff | Verdict |
|---|---|---|
| disk-damage-is-published | Adds `: > events1` before the peers start | Sound. Its reader could open that file before the shell had made it |
| new-roster-undoes-rollback | `run.said("failed")` became `run.said("pinned")` | Sound. It only waits for the link to be noticed |
| pruning-deletes-running-jobs-data | A second copy adds `--keep 1` | Stricter |

## Test names that are gone since a45b5564

Each of these was renamed, merged or deleted in the commit beside it. The table does not yet name each replacement, or show that it is as strict.

| Test | Commit |
|---|---|
| `TestABackupThatIsRestoredInPlaceIsNoRollback` | 17602c6e Let jobs hold versions, and record where current was pointed |
| `TestABookmarkOpensTheSameFiles` | 7c194366 Judge saved bytes by their facts |
| `TestAChmodThatChangesNoBitStandsBelowTheTop` | 547b9f47 Record access, and stop inferring it |
| `TestACopyCoversOnlyJobsThatAssumeAsMuch` | 7c194366 Judge saved bytes by their facts |
| `TestACrashWhileALapsedMachineIsShutOutLosesNothing` | c2c68635 Have the next holder of a shared output work under new names |
| `TestADeferredVersionIsOpenedOnlyForAFileThatNoNewerHas` | 7c194366 Judge saved bytes by their facts |
| `TestADigestThatOnlyReadsShowChecksAFileOfSeveralPieces` | 2aa6d0bb Check a file by a digest that only its reads show |
| `TestAFileFromALaggingMirrorIsRefused` | 61bc5cb6 Refuse a mirror whose lag the index cannot show |
| `TestAFileIsNamedAsInEarlierReleases` | 2639ffb7 Let peers of different shapes share a job |
| `TestAFileMayLeaveASealedTreeWhoseServerFailsOnUnknownNames` | aa3d66cc Accept more sound releases, and list the supported sources |
| `TestAFileMayLeaveAServerThatSuggestsOtherNames` | aa3d66cc Accept more sound releases, and list the supported sources |
| `TestAFileMayLeaveAnHTMLIndexWhoseServerDeniesUnknownNames` | aa3d66cc Accept more sound releases, and list the supported sources |
| `TestAFileThatMayNotBeReplacedStopsNoTakeover` | c2c68635 Have the next holder of a shared output work under new names |
| `TestAForgeryThatWasImportedTwiceIsNotBelieved` | 7c194366 Judge saved bytes by their facts |
| `TestAForgeryThatWasImportedUnderADrawnSeedIsNotBelieved` | 7c194366 Judge saved bytes by their facts |
| `TestAGuestThatFindsTooManyLiarsTellsItsHost` | 7c194366 Judge saved bytes by their facts |
| `TestAJobThatAnEarlierReleaseRefutedIsNotBelieved` | 7c194366 Judge saved bytes by their facts |
| `TestALaggingMirrorIsSeenBehindAnIndexWithNoTimes` | 61bc5cb6 Refuse a mirror whose lag the index cannot show |
| `TestALateWriteMissesAFileThatThereIsNoRoomToCopy` | c2c68635 Have the next holder of a shared output work under new names |
| `TestALiarThatComesBackWhileTheRestWaitGetsNoNewSeed` | 3b86aeb3 Go to protocol mete/10, and mend the wrong answers of status and stage |
| `TestALinkToNothingMayBeTheMarker` | aa3d66cc Accept more sound releases, and list the supported sources |
| `TestAMirrorLagsWhateverTheIndexesZone` | 61bc5cb6 Refuse a mirror whose lag the index cannot show |
| `TestAMirrorMayBeFilledBeforeTheListedTree` | 61bc5cb6 Refuse a mirror whose lag the index cannot show |
| `TestAPathOnFUSENamesItsVersionAsTheLastReleaseDid` | 3b86aeb3 Go to protocol mete/10, and mend the wrong answers of status and stage |
| `TestAPeerOfAnotherReleaseIsNamedAndStillServed` | 3b86aeb3 Go to protocol mete/10, and mend the wrong answers of status and stage |
| `TestAReadRoundBorrowedChunksStaysAReadInTheNextJob` | 7c194366 Judge saved bytes by their facts |
| `TestARemnantOfAHashedFileDoesNotPassForReadTwice` | 7c194366 Judge saved bytes by their facts |
| `TestAReturningReleaseIsNeverShownFromAFolderThatIsBeingPruned` | 17602c6e Let jobs hold versions, and record where current was pointed |
| `TestAServerDoesNotTrustAnImagesTimes` | fa159909 Have the vault go by the bytes where times prove nothing |
| `TestASingleFileMayHaveANamesakeAtTheTopOfItsList` | aa3d66cc Accept more sound releases, and list the supported sources |
| `TestAVaultThatLeavesOutInodesGivesItsFormerETags` | fa159909 Have the vault go by the bytes where times prove nothing |
| `TestAVaultVouchesForNoVersionThatHasNoChangeTime` | fa159909 Have the vault go by the bytes where times prove nothing |
| `TestAnIndexEastOfUTCMayLeadToAMirrorThatKeepsNoTimes` | 61bc5cb6 Refuse a mirror whose lag the index cannot show |
| `TestAnUnmarkedRemnantOfAnEarlierReleaseMakesNoOwnRead` | 7c194366 Judge saved bytes by their facts |
| `TestAnUnpackedBackupWithNoHistoryIsNoRollback` | 17602c6e Let jobs hold versions, and record where current was pointed |
| `TestOnlyJobsOfTheSamePiecesAndTrustAreInterchangeable` | 7c194366 Judge saved bytes by their facts |
| `TestOnlyTheNewestUnfinishedJobsStayOpen` | 7c194366 Judge saved bytes by their facts |
| `TestOwnReadsOutlastAWrongGuessFromASealedJob` | 7c194366 Judge saved bytes by their facts |
| `TestReadHashesAreTheSameInAFileAsInMemory` | 7c194366 Judge saved bytes by their facts |
| `TestTakingOtherUsersKeepsADenial` | 547b9f47 Record access, and stop inferring it |
| `TestWhatAnEarlierReleasesQuorumsSettledIsNotBelieved` | 7c194366 Judge saved bytes by their facts |

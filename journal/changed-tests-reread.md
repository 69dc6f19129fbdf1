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
| `TestAJobThatComesBackHasWhatItHadJotted` | That a spot check, or a page of a seal's table, survives if it was only in the unsynced log | An entry with no fact is no longer trusted. The test now makes the two calls that the pipeline makes for a spot check. Its page had false bytes, which the import now refuses, so **`TestAJottedPageOfASealIsNotBoughtAgain` restores that case** with a true page |
| `TestADeferredVersionGivesAFileThatNoNewerHas` | That a version which can add nothing is not opened | No finished version's job is opened any more, only its log and outline |

## Outside checks
| Check | Diff | Verdict |
|---|---|---|
| disk-damage-is-published | Adds `: > events1` before the peers start | Sound. Its reader could open that file before the shell had made it |
| new-roster-undoes-rollback | `run.said("failed")` became `run.said("pinned")` | Sound. It only waits for the link to be noticed |
| pruning-deletes-running-jobs-data | A second copy adds `--keep 1` | Stricter |

## Test names that are gone since a45b5564

Each of these was renamed, merged or deleted in the commit beside it. A model tester read each old body beside its heir.

| Test | Commit | Its heir, or why it needs none |
|---|---|---|
| `TestABackupThatIsRestoredInPlaceIsNoRollback` | 17602c6e | It was an expected failure. A restored link with no record is now a reported pin, which `TestARestoredBackupPinsTheLinkOnlyIfItLacksTheRecord` asserts |
| `TestABookmarkOpensTheSameFiles` | 7c194366 | `TestAStandInOpensTheSameFiles`, with the same assertions |
| `TestAChmodThatChangesNoBitStandsBelowTheTop` | 547b9f47 | It was an expected failure, since no program can see such a `chmod`. `TestAnOverrideKeepsClosedWhatTheSourceOpens` asserts the way on |
| `TestACopyCoversOnlyJobsThatAssumeAsMuch` | 7c194366 | Six of its nine rows are in `TestWhatIsInherited` and `TestAJobThatTakesNoRiskDoesNotClearWhatItInherits`. The three that start from trusted orders had no heir, and are **restored** in the first |
| `TestACrashWhileALapsedMachineIsShutOutLosesNothing` | c2c68635 | `TestAKillOrAPowerCutWhileALapsedMachineIsShutOutLosesNothing`, with six seeds at each operation |
| `TestADeferredVersionIsOpenedOnlyForAFileThatNoNewerHas` | 7c194366 | `TestADeferredVersionGivesAFileThatNoNewerHas` has its first half. The subject of the second, `openIfUseful`, is deleted |
| `TestADigestThatOnlyReadsShowChecksAFileOfSeveralPieces` | 2aa6d0bb | `TestADigestThatOnlyReadsShowKeepsDamageOutOfEveryCopy`, which demands what the old one expected to fail |
| `TestAFileFromALaggingMirrorIsRefused` | 61bc5cb6 | The rows "a day behind" of `TestAFileWithNoHashComesOnlyFromAMirrorThatIsSeenToBeCurrent` |
| `TestAFileIsNamedAsInEarlierReleases` | 2639ffb7 | `TestAFileIsNamedAsTheProtocolHasIt`, which pins the bytes of the new protocol |
| `TestAFileMayLeaveASealedTreeWhoseServerFailsOnUnknownNames` | aa3d66cc | It was an expected failure. `TestAPeerNamesTheWayOnIfItsServerFailsOnADroppedName` asserts the wait and its way on |
| `TestAFileMayLeaveAServerThatSuggestsOtherNames` | aa3d66cc | The row "suggests like names" of `TestAFileMayLeaveWhateverTheServerAnswersForUnknownNames`, which demands success |
| `TestAFileMayLeaveAnHTMLIndexWhoseServerDeniesUnknownNames` | aa3d66cc | The row "denies them" of that test |
| `TestAFileThatMayNotBeReplacedStopsNoTakeover` | c2c68635 | `TestAReadOnlyStageStopsNoTakeover`, which has a real read-only folder in place of a failing rename |
| `TestAForgeryThatWasImportedTwiceIsNotBelieved` | 7c194366 | The two rows "dea0d410" of `TestWhatAnEarlierReleasesQuorumsSettled` |
| `TestAForgeryThatWasImportedUnderADrawnSeedIsNotBelieved` | 7c194366 | Its two rows "991d55c" |
| `TestAGuestThatFindsTooManyLiarsTellsItsHost` | 7c194366 | The second half of `TestARefutedCopyDoesNotStandForANewSeed`, which also checks the next import |
| `TestAJobThatAnEarlierReleaseRefutedIsNotBelieved` | 7c194366 | The rows "0790001 in a small fleet" and "which met too many liars" of `TestWhatAnEarlierReleasesQuorumsSettled` |
| `TestALaggingMirrorIsSeenBehindAnIndexWithNoTimes` | 61bc5cb6 | The row "HTML, with no times" of `TestAFileWithNoHashComesOnlyFromAMirrorThatIsSeenToBeCurrent` |
| `TestALateWriteMissesAFileThatThereIsNoRoomToCopy` | c2c68635 | It was an expected failure. `TestAHolderThatCannotCopyAFileStopsAndSaysHowToGoOn` asserts the stop |
| `TestALiarThatComesBackWhileTheRestWaitGetsNoNewSeed` | 3b86aeb3 | It was an expected failure. `TestAllTheSeedsThatAReturningLiarGetsShareOneRisk` bounds the risk of 200 returns |
| `TestALinkToNothingMayBeTheMarker` | aa3d66cc | It was an expected failure. `TestALinkToNothingIsNoMarker` asserts the refusal and its way on |
| `TestAMirrorLagsWhateverTheIndexesZone` | 61bc5cb6 | Its subject, the inference of time zones, is deleted. Every such mirror is now refused |
| `TestAMirrorMayBeFilledBeforeTheListedTree` | 61bc5cb6 | It was an expected failure. The rows "filled first" assert the refusal, and an exact copy with `--allow mirror` |
| `TestAPathOnFUSENamesItsVersionAsTheLastReleaseDid` | 3b86aeb3 | It was an expected failure about fleets of two releases, which the new protocol refuses |
| `TestAPeerOfAnotherReleaseIsNamedAndStillServed` | 3b86aeb3 | `TestAPeerOfAnotherProtocolIsNamedAndRefused`, which asserts the new rule |
| `TestAReadRoundBorrowedChunksStaysAReadInTheNextJob` | 7c194366 | `TestASealJobInBetweenDoesNotCheckARead`, with the same last assertion. The marks that the first one read are deleted |
| `TestARemnantOfAHashedFileDoesNotPassForReadTwice` | 7c194366 | `TestTheBeginningOfAHashedFilesPieceDoesNotPassForReadTwice`, which asks the next job itself |
| `TestAReturningReleaseIsNeverShownFromAFolderThatIsBeingPruned` | 17602c6e | Its subject, pruning by the hook's goroutine, is deleted. `TestAHoldThatRacesWithPruningKeepsItsVersion` has the race that is left |
| `TestAServerDoesNotTrustAnImagesTimes` | fa159909 | Its subject, `TrustsFineTimes`, is deleted. The table in `remount_linux_test.go` has squashfs and EROFS |
| `TestASingleFileMayHaveANamesakeAtTheTopOfItsList` | aa3d66cc | `TestASingleFileMayHaveANamesakeInItsList`, which demands success |
| `TestAVaultThatLeavesOutInodesGivesItsFormerETags` | fa159909 | Its subject is deleted. The changelog gives the cost, which is one more read |
| `TestAVaultVouchesForNoVersionThatHasNoChangeTime` | fa159909 | `TestAVaultInMemoryServesItsHashes` and `TestAVaultInMemoryServesNoOtherBytesUnderAVersion`, since such a version now follows the bytes |
| `TestAnIndexEastOfUTCMayLeadToAMirrorThatKeepsNoTimes` | 61bc5cb6 | It was an expected failure. The row "HTML, east of UTC and sound" asserts the refusal and its way on |
| `TestAnUnmarkedRemnantOfAnEarlierReleaseMakesNoOwnRead` | 7c194366 | `TestARemnantDoesNotBecomeAnOwnRead`, with one more assertion |
| `TestAnUnpackedBackupWithNoHistoryIsNoRollback` | 17602c6e | `TestARestoredBackupPinsTheLinkOnlyIfItLacksTheRecord`. The outcome for a backup with no record changed on purpose; see [holds-and-pins](holds-and-pins.md) |
| `TestOnlyJobsOfTheSamePiecesAndTrustAreInterchangeable` | 7c194366 | `TestWhichJobsHaveTheSamePieces`. Its two rows about trust are in `TestACopyThatRestsOnHashesTakesAGuestThatBelievesLess` and `TestWhatIsInherited` |
| `TestOnlyTheNewestUnfinishedJobsStayOpen` | 7c194366 | `TestArchivedJobsKeepNoListsInMemory`, which allows no list where the old one allowed two |
| `TestOwnReadsOutlastAWrongGuessFromASealedJob` | 7c194366 | Seed 1231 of `TestSequencesThatOnceBoughtAChunkAgain`, which demands success |
| `TestReadHashesAreTheSameInAFileAsInMemory` | 7c194366 | Its subject is deleted. `TestAnIndexGivesBackEachFilesFactsThoughMostLieOnDisk` tests what took its place |
| `TestTakingOtherUsersKeepsADenial` | 547b9f47 | `TestAnIntersectionKeepsADenial`, with the same case |
| `TestWhatAnEarlierReleasesQuorumsSettledIsNotBelieved` | 7c194366 | The rows "under orders that liars knew" and "the same, and then no risk" of `TestWhatAnEarlierReleasesQuorumsSettled` |

## The pacer, the checker and the mirrors

A model that wrote none of them read these changes.

| Change | Verdict |
|---|---|
| The pacer's tests | Accepted. The shares are held as closely as before, for twenty links in place of one. The bound on every wait became a bound on the next turn, since the pacer now has a queue |
| `TestAHashJoinsMirrorsWithOtherMtimesUnlessPeersMayLie` | Accepted. The case under the crash rule must now pass, and the expected failure is kept for liars |
| The checker's tests in [watched-checks](watched-checks.md#tests-that-changed) | Accepted in [a later reading](changed-tests-read-again.md#tests) |
| The half quorum of [exact-reads](exact-reads.md) | Accepted. It only adds a condition, so the argument stands |

## Three planted bugs that a second defence hid

[A second reader](changed-tests-read-again.md#three-planted-bugs) has checked these three changes.

- "A follower's bytes pass for a member's" was no longer caught, because the swarm now bans a forging follower before the core sees its piece. The bug is now planted with that ban switched off, and its test is unchanged.
- "Another member's read cast as a vote" makes its fleet test fail either with a wrong copy or with a stalled fleet, by chance. It is now planted in `isOwnVote`, and the judge's own table must catch it. The fleet test is unchanged.
- "A file with another time is linked" was hidden by the new copying of mistimed links before publishing, and is now planted with that switched off.

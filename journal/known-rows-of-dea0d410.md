# What release dea0d410 already admitted

Model testers gathered every shortfall that the manual, the tests and the journal of dea0d410 admitted. These are the ones that they judged
mendable, the promises that had been narrowed, and the tests that asked for less than before. A model checked each against the code and the journal.
The test of an open row is expected to fail.

## Wrong copies and wrong answers

| Shortfall | Outcome |
|---|---|
| own-stale-read-beats-quorum | Mended: `TestNoSingleReadOutweighsTheFleet` |
| rewritten-object-keeps-old-bytes | Mended: `TestAnObjectThatIsRewrittenUnderItsETagIsNotCalledDone` |
| cached-mete-vault-mixes-releases | Mended: `TestACacheThatIgnoresQueriesIsFoundOut` |
| two-hosts-blend-one-copy | Mended: `TestPeersOfTwoHostsDoNotBlendTheirFiles` |
| imported-forgery-stays | [Mended in part](bugs/imported-forgery-stays.md). Open: `TestAForgeryThatWasImportedTwiceIsNotBelieved` |
| MD5 settles against liars | Left, and stated under assumption A1 |
| checksum-through-link-is-ignored | Mended: `TestAChecksumCountsThroughALinkThatIsNotSelected` |
| An unsampled file's `Repr-Digest` is not seen | [Mended in part](bugs/unsampled-digest-goes-unchecked.md). Open for a file of several pieces: `TestADigestThatOnlyAReadShowsIsChecked` |
| One peer with `--skip-weak-checksums` goes unchecked | Left, as that is what the flag asks for. Peers without it still check their copies |
| status-wait-passes-paused-node | Mended: `TestWaitSucceedsOnlyOnceEveryAgentShowsTheLatestRelease` |
| `--wait` passes beside a lingering `get`, or with no `current` | Mended: `TestStatusWaitsForGetsThatLinger`, `TestWaitSeesAtOnceThatCurrentLeadsElsewhere` |
| killed-peer-understates-its-reads | Mended: `TestNoRequestLeavesBeforeItsCountAndEarlierReadsAreDurable` |
| A late seal under `get` | Mended: `TestALateSealFailsACopyThatLacksItsModesOrLinks` |
| An absent marker is missed | Mended: `TestAMarkerThatTheSealNamesMustBeThere` |
| A repeated answer | [Mended](bugs/repeated-answer-suits-same-request.md): `TestAnAnswerThatIsSentTwiceDoesNotAnswerTheSameRequestAgain`, `TestALateCopyOfAnAnswerDoesNotAnswerTheSameRequestAgain` |
| fallback-page-replaces-file, for a new peer | Open: `TestAMaintenancePageOfAnyKindReplacesNoFile` |
| liars-move-in-mid-night, for a peer that resumes late | Mended: `TestAPeerThatResumesLateHearsItsFleetBeforeItTakesASmallQuorum` |

## Lost data, and chunks that are paid for again

| Shortfall | Outcome |
|---|---|
| full-disk-repair-destroys-edit | Mended: `TestNoStepDestroysWhatAUserHasMade` |
| stricter-faults-rebuy-own-reads | Mended: `TestOwnReadsOutlastAStrongerDeclaration`. [Open](bugs/third-change-rebuys-own-reads.md) after some jobs in between: `TestAnOwnReadOutlastsASealThatGivesItsFileAnotherVersion` |
| power-cuts-pass-read-ceiling | Mended, but for the last window: `TestNoRequestLeavesBeforeItsCountAndEarlierReadsAreDurable` |
| idle-agent-passes-max-reads | Mended: `TestAnIdleAgentPaysNothingWhereHeadIsRefused` |
| stacked-mount-is-refilled | Mended: `TestAnAgentWaitsForADiskThatLayOnAnotherMount` |
| Unconfirmed web reads | Open, after [a fix that made a wrong copy](bugs/unconfirmed-reads-are-rebought.md): `TestChunksThatAwaitTheirConfirmationOutlastAStop` |
| wrong-command-drops-paid | Mended: `TestAJobThatComesBackHasAllThatItPaidFor` |
| unjudged-saved-is-rebought | [Mended for the operator's hashes](bugs/unjudged-saved-is-rebought.md): `TestDroppingAWrongHashInMidSyncCostsOnlyTheSecondReads`. Open for the vault's: `TestWhatWasSavedOnOneReadOutlastsTheVaultsHashAndAChangeOfRule` |
| Bad blocks in an unfinished journal | Mended: `TestABadBlockInAnUnfinishedJournalCostsNoPiece` |
| A hook's version is pruned | Mended: `TestTheVersionOfAnEarlierAgentsHookIsNotPruned` |

## Hangs

| Shortfall | Outcome |
|---|---|
| wiped-after-done-strands, old-farewells-strand-peer | [Open](leads-of-dea0d410/fleet.md). A least stay was [simulated, and not adopted](beyond-one-job.md#a-disk-that-is-wiped-just-after-done) |
| rollback-leaver-holds-fleet, full-disk-loses-farewells | [Open](bugs/rollback-leaver-holds-fleet.md) |
| A partner that never answers | Left. A clock would strand a paused peer, and Slurm or systemd would kill a process that stayed behind |
| An honest peer that is convicted fails | Mended: `TestAPeerBehindAStaleCacheFinishesThoughItIsTakenForALiar` |
| early-checksums-stick | Open. [A mend hung followers](bugs/purged-cache-still-fails-fleet.md), and was undone |
| first-hash-blames-fleet | Mended for later runs: `TestAFleetThatIsMisledAsAWholeFinishesInItsNextRun` |
| A misled peer gives up | Mended: `TestAMisledPeerFinishesThoughMostOfItsFleetHasLeft` |
| fast-clock-stalls-fleet, vault-outage-ages-seed | Mended for late peers: `TestLatePeersFinishInAFleetThatBeganInTime`. A whole fleet still waits, to spare the bill |
| Callers jam `--download-limit` | Mended: `TestCallersTakeAtMostHalfOfTheDownloadLimit` |
| Wrong part sizes | Open: `TestAPeerThatWasOnceGivenWrongPartSizesJoinsItsFleet` |
| lost-records-block-folder | Mended: `output-planted.txtar` |
| overlay-copy-never-replaced | Still a safe stop: `TestAFolderInALowerLayerIsReplaced` |
| tree-absent-without-exchange | [Open](bugs/tree-absent-without-exchange.md): `TestATreeIsNeverAbsentOnADiskThatCannotExchangeFolders` |

## The bill, memory and security

| Shortfall | Outcome |
|---|---|
| The worst of 800 peers read 21 shares, where 16 is usual | Open, and not traced |
| many-files-pass-memory | [Open](many-files-memory.md), though its regression since dea0d410 is mended |
| Thousands of idle visits | Mended: `TestAHostKeepsOnlySoManyVisitsOpen` |
| A `chmod` that changes no bit | [Open](bugs/idle-chmod-goes-unseen.md): `TestAChmodThatChangesNoBitStandsBelowTheTop` |
| The state folder is deleted in mid-run | Mended: `TestNothingIsSavedOrPublishedOnceTheLockIsLost` |
| The status page names the vault's host, and keeps its first roster | Mended: `TestThePageNamesNoHostOfTheVault`, `TestWaitFailsUnderAnOutdatedRosterUntilThatIsReplaced` |
| `fleet rekey` on a full disk | Mended: `TestAChangeThatFindsNoRoomRetiresNoKey` |

## Promises that had been narrowed

| Promise | Outcome |
|---|---|
| P14, P15 and A5 | Their words are restored [as far as any program could keep them](what-the-bill-can-promise.md). But about one in a hundred sequences of `TestNoSequenceOfRunsBuysAChunkThatTheDiskCanProve` [still fails](bugs/third-change-rebuys-own-reads.md), beyond the 32 that CI runs |
| P22 | Restored: `TestNoRequestLeavesBeforeItsCountAndEarlierReadsAreDurable` |
| A peer may finish with stale bytes | Undone where a fleet with liars can outvote it: `TestNoSingleReadOutweighsTheFleet` |
| A wiped peer may be left behind | See wiped-after-done-strands, above |
| P16: checks between jobs are not counted | Stands, [with its proof](what-the-bill-can-promise.md) |
| Agents that retry may be out of step | Stands, with no proof |
| `--rule seal` is refused on hashed parts with small files | Stands, with no proof |
| P20, 256 MiB | Its words stand. See many-files-pass-memory, above |
| P17, P21, P30, P35, P39, P61 | They stand, as [changes of design](promises-that-changed.md) |

## Tests that asked for less

| Test | Outcome |
|---|---|
| Five on leaving | Restored in internal/protocol/needs_test.go |
| `TestAPeerThatCanOnlyDialOutFinishes`, and four weaker tests of leaving | The four are restored in last_server_test.go. The first is not, as such a member [looks just like a clone](partners.md#choices) |
| Those of `--max-reads` between jobs | Not restored, with P16. `TestAnIdleAgentPaysForItsSealOnlyOnceInManyChecks` bounds those reads |
| The audit's `paid-once` | [Restored in part](leads-of-dea0d410/core.md) |
| Four mocks that send `Content-Location` | One no longer does. The other three also run without it, and then allow each request one repeat, which is [the price of that guard](repeated-answers.md) |
| The simulator took a stale cache for a liar | Mended: `TestDrawnNightsWithMisledPeers` |
| The race detector skips the core and the simulator | It still does, and `TestTheCoreAndItsSimulatorStartNoGoroutine` now holds them to the reason |
| Two tests of convictions | [Restored](leads-of-dea0d410/core.md), but the conviction may come after `done` |
| `TestAStrangerCostsFewLooks` | Restored by `TestAStrangerCostsAWaitingPeerFewLooks`. A waiting peer rightly lists the vault, so its listings are bounded, not forbidden |
| `TestARosterThatKeepsChangingHoldsUpNoSync` | Restored, in fake time, by `TestASyncFinishesBetweenTwoRosters` |
| `TestASealThatComesBetweenTwoRunsCostsNothingSaved` | Restored, in fake time, by `TestASealThatFollowsAStopInMidReadCostsNothing` |
| The check of liar-jams-rate-limits | Replaced by `TestCallersTakeAtMostHalfOfTheDownloadLimit` |
| The planted bug "a follower has credit" | [Explained](leads-of-dea0d410/core.md): `TestAFollowerNeitherReadsNorSigns` |

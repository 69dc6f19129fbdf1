# A second reading of the tests that changed after 51a01f6f

2027-01-08, up to b5ccec8b, by a reader who wrote none of the changes.

## Faults

**The end of a staged command sent SIGHUP to stopped processes.** `TestThreeNights` twice found a paused agent dead, but never when it ran alone. The command's guard had moved to a process group of its own,
in the same session. Under `setsid`, cron or a shell that has exited, the command was then all that kept its group from being orphaned. When it ended, the kernel hung up the group's stopped members.
The guard now takes a session of its own. `TestTheEndOfACommandLeavesAStoppedNeighbourAlone` failed first. I nearly ruled this cause out, because the test program survived, and so did a run under `nohup`.

**A pack of borrowed chunks could count as settled.** A seal job now keeps chunks that a weaker job took on trust. A later job under the same seal left a piece of them unsettled, but not a pack of small files.
By the code, the seal's table would have stopped that job before `done`, but a job without the seal could then have taken the pack. `TestASealDoesNotSettleAPackThatIsMadeOfBorrowedChunks` failed first.

**Not explained:** `TestWaitingForASealLeavesTheNightItsReads` failed once, and its output was lost. About 2,600 runs of its cases passed, on a busy machine, on two commits and with the race detector.
In the 192 that were counted, the night took 16 of its 20 reads with a stale seal and 18 with a damaged one, every time. The test is unchanged.

## Verdicts

| Change | As strict? |
|---|---|
| Four mock servers send `Content-Location` | **No.** nginx sends none. Without it three of the tests fail: 1,450 `HEAD`s for 1,001, and 42 listings for 21. They still pin what mete chooses to ask. `TestIdenticalAnswersThatCostNoChunkAreAskedForTwiceAtMost` now bounds the rest |
| "Parts that seem even" takes 4 requests, not 2 | Yes. The count is still exact, and the sizes and hashes are the same. The cost is real, and deliberate |
| `TestALateSealKeepsWhatAJobWithNoLiarsHadSaved` | Its old demand is reversed on purpose. The new ones guard the same promise, except that packs were not covered; see above |
| The audit's paid-once, with `Entry.Rest` | Yes. It differs only for even parts, which no earlier night had, and only for a chunk that a part's end cuts. Each side may be read once, and a saved chunk never |
| closed-links-fill-memory, with 100 liars | Yes. With the leak put back, it fails at 301 MiB after 7,108 calls |
| One socket for each of the lab's liars | Yes, as far as three pairs of runs show; see below. The raids still open sockets of their own |
| The burst tests, `frozen_test.go` and `TestBlocksInAnyOrderGiveTheFilesHash` are deleted | Yes. Their code went too. The tests of repeated answers cover a surplus answer, and those of `digest.Part` the hashing |
| `guard_linux_test.go`, and parts of `one_path_test.go` | Yes. They only moved |
| The overlapping pass is due at two thirds | Yes. It follows the constant, with the same tolerance. What bounds the age of a check is unchanged |
| The simulator's tests run side by side | Yes. They have the same seeds, counts and limits |
| `TestARosterThatKeepsChangingHoldsUpNoSync` waits for a job's folder, not its log line | Yes, for its bug: it fails at once if a new roster restarts `--settle`. It no longer shows that a job gets past its first syncs between two rosters |
| `TestAStagedCommandDoesNotOutliveStage`, `allFinishExactly`, and reserved ports for tests' vaults | Yes. The first is stricter, and the others keep their demands |
| All others | Yes. They add cases, follow a changed signature, or went with a change that was taken back. `TestOtherUsers` now skips for the user nobody. No scenario or script changed, and one planted bug was added |

| Scenario and seed | A socket for each connection | One for each liar |
|---|---|---|
| `attack-100`, 1 | 1.73 floors, 5.47 shares, 10 convicted | 1.80, 5.45, 9 |
| `attack-100`, 3 | 1.90 floors, 4.89 shares, 12 convicted | 1.68, 4.70, 12 |
| `hostile-seal`, 2 | 1.61 floors, 93 forged pieces sent | 1.58, 137 |

These are the worst peer's figures, from one run each on four shared cores. 800 peers were not compared.

## The changes since a45b5564

2027-01-10, from 3e0a9b42 on, by a model reader that wrote none of the changes in this section.

### The judges

| Judge | Change | As strict? |
|---|---|---|
| `internal/audit/check.go` | One comment, and later a dead process's late answers no longer count against a disk that has been replaced | Slightly weaker, and right. They still count against the disk that the process had |
| `internal/lab/judge.go` | Shares and the floor count only members, and there is a limit on copies read | Yes. A scenario of a45b5564 has only members, so its figures are the same, and no such scenario has changed. `--liars=0` lowers the floor, which is stricter |
| `internal/sim/bound.go` | A node with `--regional-copy` may read its part of its region's copy | Yes. The term is 0 for any other node, and only one new test gives that flag |
| `internal/sim/check.go` | A misled peer under a seal may give up only under `MisledAlone` | Stricter. Only the tests that run such a peer alone for two minutes set that, and each says which nodes must fail |

### Three planted bugs

| Bug | Verdict |
|---|---|
| "A follower's bytes pass for a member's", with the swarm's ban switched off | Accepted. With only the ban switched off its test passes, so the failure comes from the planted bug |
| "A file with another time is linked", with the later copying switched off | Accepted, by the same control |
| "Another member's read cast as a vote", moved into `isOwnVote` | **Not enough.** The move left the first place, in `suffices`, with no planted bug. The judge's table catches the bug there too, on every run, so it is planted in both places now |

### Tests

| Test | As strict? |
|---|---|
| `TestFilesInDoubtAreJudgedByTheirFactsAlone` | Yes. It keeps both rules, the empty file and the edit, and adds an edit of the empty file. It lost two assertions, and not one: those on `outgoing` and on `reclaimAlone`. Both functions are deleted |
| `TestRotWhileTheDownloadStallsIsFound` | Yes. It has a45b5564's stalls, rot and bound of three copies. The bound now covers the whole download, which replaces the question whether another pass is due |
| `TestAPassThatWouldEndLongBeforeTheDownloadStopsSoon` | Yes. It has the same bound, and shows by planted rot that the early checks were dropped, where the old test read their states |
| `TestEachByteIsReadOnceWhateverTheLimit` | Stricter than `TestAnOverlappingPassLeavesLittleForTheEnd`. It allows a tenth of a copy after the download and not an eighth, and bounds all reads and the oldest check |
| `TestTheCheckAtTheStartOfARunOutlastsOnlyAShortRest` | Stricter. The dropped test let a check outlast half a pass, and this one pins both sides of a rest of one second |
| `TestALaterNightReadsOnlyWhatNoYoungCheckCovers` | Stricter. The checker is no longer told which files were touched. The dropped row's subject is deleted, and "a piece is wrongly said to be in place" keeps its danger |

### Test functions of a45b5564 that are gone

Of 2,394 functions, 50 were gone at 3e0a9b42. [The earlier reading](changed-tests-reread.md) names 41 with their heirs, and each heir that it names exists. These are the other nine.

| Test | Heir or reason |
|---|---|
| `TestAFleetWithNoRosterWorksAsWritten` | **Restored.** No test ran such a fleet on plain files with a marker. The manual shows that command again |
| `TestTheRecipeForAnEnvironmentWorksAsWritten` | **Restored.** Its steps had gone on unchanged inside `TestTheRecipesForSlurmWorkAsWritten`, whose other half is now `TestTheRecipeForSlurmWorksAsWritten` |
| `TestTheFirstCommandsOfTheReadmeWorkAsWritten` | `TestACopyOfAPlainFolderWorksAsWritten`, which is new, and has the same `get`, `verify` and comparison for two versions of a folder. The commands have moved to the page on a first copy |
| `TestAnOverlappingPassLeavesLittleForTheEnd` | `TestEachByteIsReadOnceWhateverTheLimit`; see above |
| `TestTheOutgoingFilesAreJudgedWithoutTheOthers` | `TestFilesInDoubtAreJudgedByTheirFactsAlone`; see above |
| `TestUpdatesWaitForTheClockSideBySide` | None. [The record waits for no clock now](one-checker.md) |
| `TestHelpShowsTenCommonFlagsFirstAndHidesNone` | `TestHelpShowsTheCommonFlagsAndHelpAllHidesNone` |
| `TestMirrorsWithOtherMtimesShareAJob` | `TestAHashJoinsMirrorsWithOtherMtimesUnlessPeersMayLie` |
| `TestEachOpenIssueNamesATest` | `TestEachOpenIssueIsOneRowAndNamesATest`, since the open issues became a table |

Another model read the first three, and accepted `TestAFleetWithNoRosterWorksAsWritten`, `TestTheRecipeForAnEnvironmentWorksAsWritten` and `TestACopyOfAPlainFolderWorksAsWritten`: each asserts what a45b5564's test did.
The last test uses a folder with true change times, as the old one did. The old README's own example copied a folder of Go, which mete [now refuses](bugs/vault-on-squashfs-keeps-old.md) where Go came from an image. The changelog gives the step.

### Later changes

| Change | As strict? |
|---|---|
| The model of `paid_once_test.go` forgives all of a damaged piece of over 12 chunks | Yes. Its rule was always that damage costs the piece around it, and 12 was wrongly taken for the longest. It forgives only chunks that were paid for or saved in that very piece |
| The same model forgives a renamed file's chunks in a run with no manifest, until a run has saved them under the new name | Nearly. Nothing ties those bytes to the new name. But it also forgave chunks that had been paid for under the new name, and the rule for paid chunks now applies to those |
| Costly tables run only a sample of their rows in a plain `go test`, and the search and the attacks on endorsement fewer nights | Yes, in CI, which runs those packages with `-race` or `-tags full`, and so runs every row. A plain `go test ./...` covers less |
| The fleet tests of agents and later nights move to `fleettest/nightly` | Yes. No test function is lost, and only the rig's names change. The renaming also changed one string, which failed its tests and was put back |
| The search explores a night's honest peers at once | Yes. It has the same states and the same checks |
| The outside check of `cost` excuses an answer whose connection the peer resets | The judge was wrong, since the promise exempts answers that are cut. But mete also resets a healthy connection that it gives up, after reading its last answer whole. So only a reset within a second is excused, which still covers some answers that were read. In two fleets all the reset answers held 1% of the chunks |
| The outside check lets `current` move between two named releases that a selection makes alike | Yes. That promise is about a new roster, seed, rule or seal, and each named release is a version. A new planted violation keeps the rule alive |
| The outside check unfinished-releases-fill-memory may take 700 s, and not 240 | Yes. Running out of time never was a pass. Its releases, files, time for each sync and limit of memory are unchanged |
| `TestAForgeryCostsAPassForEachLiarInItsRun` allowed up to 31 more reads, and `TestAPeerWhoseRackLiesIsNoWorseOff` bounded the mean of six nights | **No.** Both were changed after they had failed, and both were refused. They are back as they were, and the scheduler was mended |
| `TestNoBadBlockInAFinishedCopysStateCostsAVaultRead` and `TestFlippedBitsFromRealS3Servers` run in part, or not at all, in a plain `go test` | Yes, in CI, as above |
| `TestATwinsLinkDoesNotKeepTheOlderVersionsTime` no longer writes the twin's first file itself | Stricter. It now demands that the twin has that file |

### Where `/tmp` is in memory

With `/tmp` on tmpfs, 17 tests of `cmd/mete` had failed when the run was stopped, and others were waiting, because mete refuses a plain folder there as a vault. Those tests now move to `/var/tmp` on such a machine.
`TestKeptFilesAreReadOnceAndLast` now skips on tmpfs, and `TestEachFileHasItsTimeBeforeItIsChecked` leaves out its last assertion there. Both expect an untouched file to be known by its times, which mete never assumes on tmpfs. On a disk they assert what they did.

### The manual of a45b5564

The tests of a45b5564 that run its manual were run again, with that release's pages and `deploy/` files, on today's program. All of them passed. Each flag of mete that those pages name still exists.

## Read by a further model

| Change | Verdict |
|---|---|
| A fleet test's processes start a nanosecond late | Accepted. No assertion or bound changes, and no test was failing. It only decides ties between a test's timers and its processes' |
| On tmpfs, `TestEachFileHasItsTimeBeforeItIsChecked` does not count the files in doubt | Accepted. Every file is in doubt there by design, and on a disk and on the simulated one the assertion stands |

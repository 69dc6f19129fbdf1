# Later nights, tested from outside

A model tester who wrote none of the code tested the twin, `--fresh`, the changes in seals, loans, shared listings and the new scheduler as each landed.
All runs were on four cores of a machine whose load was between 50 and 300.

## What was found

| Fault | Found by | Mend |
|---|---|---|
| **Old copies.** One lister whose mirror was a night behind made all four `get`s exit with 0 on the old release | Reading the diff, and then nginx with a root for each user | A listing is taken only on evidence that it is of the node's own release |
| **A file bought again** under the direct rule, if a release renamed it and a second seal came before `done` | Promises, seed 546398094 | A restated read counts once the new table has its hash. `TestARenamedFileOutlastsAnUnfinishedSync` |
| **A panic** in `ReadKept`, for a pack that had only a part of a read | Seeds 547450037 and 547450047 | Such a pack has no roots in place |
| **A hang.** An agent that had put a version off never began it, because each check of a page reset its timer | Seed 547450037 | A ticker. `TestABusyWatcherDoesNotKeepAnAgentFromTheVersionThatItPutOff` |
| **Zeros were not read** under the direct rule, and the next job bought those saved chunks | Seed 549144019 | That rule takes no hints |
| `reused_bytes` left out a pack that had a changed file of the same size | Seed 544997064 | The pack's other files are counted |

Loans held against a removed secret, also in mid-loan, another dataset's roster, the direct rule and an edited lender (`loan_admission_test.go`).

## Every run of the check of the promises

| Commit | Kinds | From seed | Fleets | Nights | Fleets that broke a promise |
|---|---|---|--:|--:|---|
| 4eaf3ed8 | All | 544997000 | 33 | 115 | 2: `reused_bytes`, and the judge's error below. Two kinds of night never came up |
| b1869556 | Fixed | 546398000 | 59 | 227 | 1: the renamed file |
| 8a2d29ba | All | 547450000 | 29 | 98 | 2: the panic and the hang |
| fe05bf50 | The seal rule only, which is not the check | 548210000 | 25 | 97 | 0 |
| 08e10933 | All | 549144000 | 41 | 149 | 1: the zeros |
| 0a27e83c | All | 550397000 | 32 | 115 | 0, but P32, P38 and P115 never came up, so it is no pass |
| 7537cfcf | Fixed | 550887000 | 34 | 134 | 1: the full disk below. P32 never came up |
| f8bc1939 | All, for eight minutes | 551403000 | 28 | 104 | 0, but three kinds of night never came up, so it is no pass |

**No run of the whole check exited with 0, and one fault is open.** Under the direct rule with no seal, a peer read three pieces while its disk was full. After a restart it
reported them saved, and the next release bought those twelve chunks again (seed 550887084). The likely cause is that their facts could not be written, that the pieces came back from the
store's own records, and that this rule writes no other fact. The next step is to confirm that in a test of `depot`, and to record such a read again when its piece is saved.

The check needed no port for the log of facts or the new protocol. One rule of its judge was wrong, and a second model has read the correction.
Under `--read-twice` each spot check is read twice, as in a45b5564, and the rule for a late peer allowed one read. It now bounds the different chunks as before.

```diff
-self.hold("late-peer", run.reads <= most, ...)
+twice = t.get("rereads")
+self.hold("late-peer", run.reads <= 2 * most and len(run.different) <= most if twice else run.reads <= most, ...)
```

## A new check of releases, holds and `--fresh`

It plays up to five agents through 8 or 14 nights on ext4, XFS or tmpfs, from a repository, a seal or a plain tree. Releases overwrite, insert, move, zero, rename and
swap. Nights have rollbacks, roll-outs, missed nights, a `--prepare` that fails or scribbles, followers that keep a part, and upgrades in mid-sync from a45b5564 and 50999bf6.
Nodes are killed, paused, filled and lose power. Versions and twins get rot beneath the file system, and writes that restore the mtime.
It hashes the copy at each switch, and holds versions and open files across nights. It does not cover liars, `--exact-reads` or S3.

In ten runs, 181 fleets showed no fault in mete. Six fleets raised an alarm, and each was the check's own error, which was then corrected:
it counted its own planted file as a change to a held version (twice), scribbled on no file of a partial follower, ran `verify` during a repair,
did not allow a seal to fail while an upload overtook it, and expected holds of a45b5564. It has no planted faults of its own, so a pass says less than one of the older check.

## The checks of old bugs

| Checks | On 4eaf3ed8 | On e6ec605f |
|---|---|---|
| Classes E1 to E3, and their controls | All 56 hold | 55 hold. The control of each-confirmation-opens-connection ran out of time under load, having read 9% twice, and held when run again |
| Parts A to D | 160 hold, two of them only when run again, as they could not tell at first | 159 hold. unfinished-releases-fill-memory could not tell in time under load, nor in two later runs. The last reached 10 of its 14 releases, with a peak of 187 MiB of the 256 allowed |
| The faults of 991d55c; fleets that change; releases | 43; 17; not run | 43; 17; 16 |
| The 97 bugs of 0790001 | 94 hold, and quorum-reads-many-shares shows | 93 hold, and that one and large-pieces-pass-memory show |

Two checks in each of the second and fourth rows need Slurm, and were not run. Beside the [three earlier ports](changed-tests-reread.md#outside-checks),
liars-starve-late-peer needed its function `lend` renamed, as a package now has that name.

**large-pieces-pass-memory** is marginal, and was so before. In alternate runs the worst peer of 50999bf6 took 241 and 267 MiB, and that of 0a27e83c took 243 twice. The bound is 256.

**late-seal-deletes-copy,** which [showed once](old-state.md), was no loss. Its three assertions about the finished copies held in that run, and only the late peer did not finish.
150 more runs held. The check frees that peer's port long before it starts, and a taken port gives exactly that message. That cause is likely, but not proved.

## Tests that changed

The diff of every test that lost a line was read, up to f8bc1939. So were the changes to a visit's limit, to the pipe of `--prepare` and to `wire.OwnVault`, in which no fault was found.
All tests are as strict as before, or have lost their subject, but for these:

| Test | Change | Verdict |
|---|---|---|
| `TestALoanFillsTheLinkHoweverSlowThatIs` | One limit went from 1.5 to 1.6 floors | Put back |
| `TestRotWhileTheDownloadStallsIsFound` | Its short stall is longer | It asks for less on purpose, since [a check now lasts two passes](one-checker.md) |
| `TestOnlyAQueueOnTheWayOutLimitsTheUplinkAndNotForEver` | The limit may be 0.9 of the rate, where it was half | It asks for less on purpose, since the controller is new |
| `TestALyingFollowerMovesNoTotalAndCanBeTolerated` | `--tolerate` now covers members | A deliberate new rule, asserted exactly |
| `TestPeersThatReadEverythingThemselvesBuyOnlyTheChange` | It became its opposite | Right, since it asserted a broken promise |
| The simulator's uneven nights | Their limit gained twice the time of one copy on the slowest link | It asks for less, but four nights of 3,000 had a link on which one copy took most of the old limit |

Reading also showed three moments in which `--fresh` can miss a write that restores the mtime. [They are documented](../docs/design/storage.md#the-last-pass), and not closed.

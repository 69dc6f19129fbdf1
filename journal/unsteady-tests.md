# Tests that fail now and then: the search in real time

**The problem.** Tests that failed by chance had turned away several changes. This page covers the tests that run in real time, the planted bugs,
and `go test ./...` on three cores. [Earlier cases](quick-tests.md#tests-that-failed-now-and-then) have their own page.
All runs were held to three cores of a 32-core machine whose load was between 80 and 800.

## What was found

| What failed | Cause | Mend |
|---|---|---|
| `go test ./...`, at the first try | `internal/fleettest` passed the ten minutes that `go test` allows a package. It did not hang: 491 of its 509 tests had ended. It shares three cores with two other packages | See the next section |
| The planted bug "a listing of another marker", in 2 runs of 13 | A node samples one page of a shared listing at random. In the one miss whose log was kept, that sample's check had refused the listing. Four other planted bugs were open to the same chance | A new table in `listshare`, which samples nothing, catches three of them. The other two are planted with the sampling switched off. The fleet tests are unchanged |
| The demo's test, by reading | The first agent's port was chosen by the kernel and then closed, so any other program could take it. The demo also waited only a minute for its fleet | `testport.Reserve`, and five minutes |
| `TestTheLatestPruningDecidesOnASlowHooksVersion`, with under a tenth of the disk free | The test's agent had no `Room`, which pruning then uses | The test gives it one |
| `TestNightsOfManySmallFilesCostWhatChanged`, with under an eighth free | An agent rightly builds no twin there | It skips on such a disk, as the other tests of twins do |
| `TestARecordThatCannotBeReadIsKeptForTheNextRun`, every time | A new shortcut in the import | It was mended in the product within minutes, and the test is unchanged |

`TestWhatWasSavedBeforePacksIsNotReadAgain` passed in every run. [Its likely cause](bugs/switch-waits-for-other-writers.md) had been mended.

## Fitting the fleet tests into ten minutes

Their profile is flat: system calls take 27%, the collector 12% and TLS handshakes 8%. So no one change to the rig would do.

| Change | Effect |
|---|---|
| `testsize.Sample` keeps a fixed part of 14 costly tables, and the collector runs a quarter as often | The package still took 532 processor seconds. That was too near the limit on one core. The two were not timed apart |
| The tests of agents and later nights move to `fleettest/nightly` | Each package has its own ten minutes. The new one took 217 processor seconds, together with the tests of `agent` |
| Not done: keeping the files in memory | It would save much of the system's time, but some tests skip there |
| Not done: a longer `-timeout` in the README | The plain command should pass |

Every row still runs with `-tags full`, with `-race`, or when `-run` names the tests. So CI runs all that it did.
The test of real S3 servers, which took 148 s, now needs one of the first two. A test of placeholder ETags slept through its six cases in turn, for 64 s, and now runs them side by side.

A wrong guess: `TestDrawnNightsOfAttacksOnEndorsement` showed 280 s, but nearly all of that was waiting for its turn. The time of a test with parallel subtests says little.
It now draws 12 nights without `-tags full`, which saves only a few seconds.

## Delays find more than load does

Starving the processor slows everything alike. A test that checks a result just after a log line fails only if the program is slow at that one point.
So the programs were built with an overlay that sleeps at random: up to 150 ms after half of all log lines and events, and up to 20 ms in three syncs of ten, or up to 1 s in one of a hundred.
In one run the tests themselves slept up to 0.9 s after four waits of ten. In another the program's delays were doubled, and agents saw only a twentieth of their disk as free.
None of these delays failed a test. The tests of `cmd/mete` were also read through, and those of `lab` and `readback`.

## The tally

| Run | Result |
|---|---|
| `go test ./...` at 3e0a9b42 | Failed on the time limit above, after 16.5 minutes and 47 processor minutes. All other packages passed |
| `cmd/mete` with delays, 24 tests at once, but for its five largest | Passed, 961 cases |
| The same with doubled delays and a full disk, 30 at once | 968 cases passed, and the unreadable record above failed |
| `cmd/mete` with `-race`, but for its three largest | Passed, 983 cases |
| `lab`, `audit` and `cli` with delays | Passed |
| The other packages in real time, with `-race -cpu 8`, six at once | Passed, 1,842 cases |
| The 97 planted bugs outside the simulator, the core and the pure formats, 2 to 25 times each | All were caught every time |
| Those of them that a fleet, the checker, the mesh or the pipeline must catch, 4 to 30 more times | One miss, as above. After the mend, its group was caught in 88 runs of 88 |
| `go test ./...` at ca61facd | Passed, in 15.9 minutes and 41 processor minutes, at a load of 200 to 630. `fleettest` took 420 s, `cmd/mete` 352 and `fleettest/nightly` 335 |
| `go test ./...` at 7f7c832c, straight after | **Failed** on the time limit again, at a load of 600 to 720. `fleettest` had 26 of its 358 tests left, and `fleettest/nightly` took 588 s. Nothing hung, and no test's check had failed by then |

**So three passes in a row on three busy cores are not shown.** For two minutes of the last run `fleettest` ended only 12 cases, while `cmd/mete` shared its cores and other work was using the disk.
The two causes were not told apart. A third package of fleet tests, or files in memory, would give more room. CI allows each package 90 minutes, so this limit does not affect it.

Thirty runs show only that a miss is rarer than about one in ten. The planted bugs of the simulator and the core were not repeated, since a seed replays their nights.

# Tests in fake time that failed now and then

**The problem.** A test in fake time has no timeouts that depend on the machine. But each run draws new keys, jitter and orders, and goroutines interleave differently, so each run is a new schedule.
A test that fails once in 200 runs has therefore usually found a bug. `TestNobodyIsLeftBehind/seats/late_seal/new_address/0` failed so in CI.

## A restarted node of `--join` did not find the nodes that stayed for it

It failed in 1 of 180 runs. The output of the node that waited did not show why, so a failed fleet test now prints the last 300 lines of all nodes, in the order of time (`fleettest/story.go`).
With every dial logged as well, one failure read as follows.

| Seconds | What happened |
|--:|---|
| -4 | Five nodes have finished, and stay for the straggler, which is the only node of `--join`. A seal appears, and a newcomer starts under it |
| 0 | The straggler restarts at a new address, under the seal. A `get` keeps no addresses, so it knows nobody |
| 4 | The newcomer's introduction reaches it. The two link up, take two of six seats, and feed each other from the vault |
| 10 to 16 | The five introduce themselves. It calls none of them, since it has a link and is not hungry |
| 30 | The five give up on the old address, and exit |
| 32 | It is hungry, and calls them |

That showed two gaps, and neither needs the seal.

1. **A node called those whom it had met only when it had no link or starved.** Company that cannot finish postponed both.
   Now a node whose table has fewer live holders than the fleet needs, and no whole copy, calls one of those that hold no seat each second (`Table.Shorthanded`, `Swarm.recruit`).
   It waits until no seat has changed hands for 2 s, so an ordinary start makes no such call.
2. **Introductions slow down to one in two minutes, and a finished node stays for 30 s.** So in a fleet that had run for some minutes, the straggler might hear from nobody.
   Now a finished node starts its quick rounds again when a connection ends or fails with a node that had accepted its introduction. Each round looks up the name again.

| Option that was not built | Why not |
|---|---|
| A `get` saves its directory, as an agent does | A node that comes back at a new address often has a new disk too. It also leaves the first gap |
| Every node that stays for a missing one introduces itself every few seconds | With a fifth of 10,000 nodes lost, that is some 60,000 handshakes at each node of `--join`. With the rule above only that node's neighbours and partners call |
| Finished nodes dial the new addresses of `--join` | It misses a node that comes back at its old address under a seal, and needs faster lookups everywhere |
| A longer stay | It only moves the edge, and every fleet that loses a node would pay for it |

`TestAFedNodeCallsWhomItHasMetOnlyIfItsIslandCannotFinish` holds the core to the first rule, with no randomness, and a planted bug removes that rule.
`TestARestartedNodeOfJoinFindsThoseWhoStayForIt` has the cases for a whole fleet. Before the mend, its row with a newcomer failed in 6 runs of 8, and its row with an old fleet in 3 of 8.
Its first forms passed without the mend: two nodes can finish a job of three seats by their picks, and a node that reads through a thin downlink is hungry at once.

## Should runs be made repeatable?

Not wholly. `testing/cryptotest` fixes only `crypto/rand`, and only for a whole process, so no two tests could run together. The order of goroutines, of `select` and of maps would still differ.
A fixed schedule would also have hidden the bug above until some unrelated change moved it. The story of a failure gives most of what a replay would.

One accident was cheap to remove. A test and the processes that it starts shared their instants, since both count in round numbers from the same moment. So a test's writes raced with an agent's look, at every look.
Some rows of `TestTheCopyIsAWholeRelease` took 1 virtual second in one run and 121 in the next. Each process now starts a nanosecond late, so its timers never tie with the test's.
Ties between nodes remain, and so do the races that tests make on purpose, through an interceptor.

## The tally after the mend

Each test ran in a process of its own, with 1 to 32 processors, on a disk or in memory, on five cores that were mostly overloaded. The runs are spread over seven commits, up to e43d518c. The other packages were built at only two of those, the later being ca61facd3.
Cheap tests got more runs, and so did those whose virtual time, bill or number of events differed between runs.

| Tests | Build | Distinct tests | Runs | Cases in those runs | Failures |
|---|---|--:|--:|--:|--:|
| `fleettest` and `nightly` | `-tags full` | 511 | 6,172 | 13,211 | 0 |
| `fleettest` and `nightly` | `-race` | 397 | 615 | 1,099 | 0 |
| Other packages that use `faketime` | `-tags full` | 584 | 1,698 | 3,019 | 0 |
| Other packages that use `faketime` | `-race` | 581 | 1,536 | 2,622 | 0 |

Under `-tags full` a fleet test had from 2 to 82 runs, and 9 at the median. Under the race detector most had only one or two.

| Test | Runs with `-tags full`, all rows |
|---|--:|
| `TestNobodyIsLeftBehind` | 23 |
| `TestARestartedNodeOfJoinFindsThoseWhoStayForIt` | 30 |
| `TestDigestsThatOnlyReadsShowCostOneRestartAndNoRead` | 8 |
| `TestGroupsWithDifferentJoinAddressesBecomeOneFleet` | 39 |

**What this does not show.** A test that fails once in 180 runs, as the one above did, would most likely pass so few. The row that had failed was also run 137 times alone at e43d518c, with 0 failures.
That is too few to tell, so the evidence for the mend is the trace and the two new tests.

Two other things could fail now and then, and did not.

- **A planted bug that its test misses.** The 21 that a fleet test catches were each caught in at least 20 runs of 20 at e43d518c. Earlier, 55 in the packages that use fake time were each caught in 8 of 8.
- **The time of day,** since a bubble's clock starts at the real time. The 13 fleet tests that name hours or times passed at seven starting times, on both sides of midnight and of an hour's end.

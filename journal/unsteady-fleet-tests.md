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

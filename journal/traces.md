# Cases that were seen, and then traced

Each of these was seen once or twice, and listed with no cause. The runs below shared four cores with other work.

## The last pieces of a fleet with no roster

**Mended:** [last-pieces-take-minutes](bugs/last-pieces-take-minutes.md). One replay of seed 572900085 stalled as before. Its record showed that about two members read every 20 s, and that half of them never read past their credit.
Two later replays drew other nights, since the draws follow the timing. So the case was rebuilt in fake time, with 24 `get`s for 36 slots, 1.5 MB that compress to about a tenth, and a partition for the first 12 s.

| Build | Seconds until all were done, in eight runs |
|---|---|
| Before | 13, 14, 14, 16, 44, 94, 94, 173 |
| After | 14, 14, 14, 14, 16, 17, 43, 51 |

The runs of 43 and 51 s are the rule's own wait of three periods.

## An agent of 276 MiB

**Not reproduced. The likely cause was in the benchmark, and that is mended.** The case is in [the nights of 800 agents](eight-hundred-agents.md#with-12-gb). Each run below overtook a first sync of 120,000 pieces with a change of 1% and then a rollback.
The build wrote a heap profile whenever its live heap rose.

| Fleet and data | Worst peak, MiB | Worst live heap, MiB |
|---|--:|--:|
| Three agents, 1.2 GB in 10,060 files | 206 | 108 |
| The same, with one agent's disk frozen for three quarters of the time | 203 | 109 |
| Eight agents, 300 MB in the same number of pieces | 197 | Not noted |
| Two agents, with nine tenths of those pieces in one file | 196 | 92 |
| The same, overtaken four times, and one agent killed | 199 | Not noted |
| One thin agent among 16, 60 MB in as many pieces | 190 | 77 |

So neither the overtaking, a slow disk nor a large file explains it. The live heap peaks in the import, which reads 8 MiB in each of four workers, and in the compaction of the facts before `done`.

But the benchmark's figure is the worst of all its agents, and the first agent of each machine ran `mete-lab --timeline`. That recorder kept a map entry for each piece that each neighbour offered, and merged those maps twice a second under the node's lock.
An agent that lacked 120,000 pieces and had 15 neighbours so held 105 MiB live, of which 60 were the recorder's, where a plain agent beside it held 43. It also fetched at under half the pace.
That fits the report: both builds showed the same peak, and it was the agents with a recorder that crawled, and so were overtaken. The recorder now keeps bits, and adds nothing that we could measure.

It is not proof. With 60 MB of data, the agent with the old recorder peaked at only 190 MiB. We did not check which agent had the 276 MiB, and no fleet of 800 has run since.

The search did find a real leak, which was newer than that run: [mode-questions-keep-past-jobs](bugs/mode-questions-keep-past-jobs.md).

## Two of six joined agents that idled for 16 s

**Not reproduced.** No record of the sighting was kept. Six agents with `--join` started 150 times in fake time, in random order, at once or up to 0.3 s apart.
All were done after 31 or 32 s, of which 30 are the wait for a source to settle. So no order of starting stalls them on a sound network, unless it is rarer than about one in fifty. Starved processors were not tried.

## A paused member that did not finish

**Not reproduced.** The check of [restarted-gets-forget-paused-holder](bugs/restarted-gets-forget-paused-holder.md) ran 18 more times, six at once, on overloaded cores. The paused member finished every time.
With the seven earlier runs, that is one failure in 25.

## A `--timeout` that was overrun

**Traced, and it is a limit.** A tester played it with `fsfreeze`: `get --timeout 2s` said after 6 s that it was stuck, and its main thread ended. Two other threads were in uninterruptible calls to the disk, and the process ended only at the thaw.
Linux ends no process before those return, not even on `SIGKILL`. A parent process that holds no file could report the status on time. It was not built, since the stuck child would still hold the output's lock, and every signal and inherited lock would have to pass through that parent.

## A `get` that stopped with no signal

**Not reproduced,** in three replays by a tester. We read each place that can end a node's context, which is what gives that message. The runner does so for a new seal, roster or version, and each of those replaces the error with its own.
One narrow exception is a job that has been done, has lost a piece, and is found misdescribed at that moment. Otherwise only `SIGINT`, `SIGTERM` and `SIGHUP` lead there.
The kernel itself sends `SIGHUP` to a process group that is orphaned while one of its processes is paused, and the check pauses processes. That is a guess.

## One failure of `TestWaitingForASealLeavesTheNightItsReads`

**Not reproduced.** It passed 40 more times, or 160 cases, on overloaded cores. About 2,600 cases had passed before.

## The bill when a region is cut off

**Explained, and within the promise.** 10,000 processes read 1.60 copies with a region cut off for 15 s. With no roster, [each side of a partition may fill the slots](../docs/design/protocol.md#fleets-with-no-roster), since it cannot tell a cut from a loss.
The record of seed 572900085 shows that among 24 nodes. During a partition of 12 s the fleet read 1,029 chunks, of which 783 were distinct. In the next five seconds it read 804 more, of which only 459 were new.
So more was read twice just after the partition than during it. We did not trace why, and a short wait after the slots change hands might save that. No node passed its ceiling.
The control of each-confirmation-opens-connection, which once read 9% twice under load, was not run again.

# When a chunk may be paid for twice

## The problem

A healthy, even fleet paid for some chunks twice when its machine was starved, and moved reads between equal members. Release a45b5564 did neither.

- `TestPlanIsBorneOut` read 4,234 chunks of 4,000 under the race detector on a loaded machine.
- Three peers on disks of 125 MB/s paid 3 to 14% too much.
- In `line-rate` the worst peer read up to 13,464 chunks, where an even part is 10,500.

Two guards had been added without tracing a cause. One stopped repeats after a late timer, and one stopped delegation among busy disks.

## The paths

A build that logged every read, repeat, hand-over and suspicion showed five.

| Path | How it was shown | Cause |
|---|---|---|
| Repeats | The test's own process, which holds the vault, ran at nice 12 beside four busy loops, and the peers at nice 1. One run made 111 repeats and failed | A starved vault answers unevenly, so many requests are eight times slower than the last. The peers' timers were on time, so the guard saw nothing |
| Hand-overs among equals | Slow disks, with the guard off: 306 of 522 pieces changed hands, and 51 were read twice | The deadline came from the link's best rate, which no member could keep. All were late, and whoever stalled last handed reads to whoever had stalled before |
| Taking a batch back | The same, once hand-overs needed evidence: 41 pieces were read twice in one run of three | A timer took back batches from a helper that was stalled, and that then read them too |
| A lost answer | A member with a link twenty times slower: 16 pieces | The link closed while the helper's acceptance was queued, and the member took the batch back at once |
| A restart for late digests | `TestDigestsThatOnlyReadsShowCostOneRestartAndNoRead` read 61 of 60 in one run of ten | All peers completed within 10 ms and restarted together. One whose last request was cut off had nobody to ask for 3 s |

Starving the peers as well as the vault does not show the first path, even at 35 times the floor. Stopping the vault's process in bursts gave only 15 repeats.

## The rules

**Reads move only on evidence that needs no clock.** No node can gain more than all the members have read. So the furthest node's gain, over the number of members,
is a lower bound on what the average member has read. A member keeps an even part, less twice what it lags that bound. The factor of two lets a member that reads
nothing give up everything by the middle of the job. A member whose link is full at under half a neighbour's rate may hand on all its reads at once.

**A hand-over is a transfer.** An accepted batch stays with an honest helper for as long as their link lasts and the helper is not suspect. A late helper hands it on, as it would its own reads.

**One test comes before every second payment.** `WorthPayingTwice` holds once a wait has lasted as long as the rest of the job will, at the pace that the fleet has really kept.
Starvation stretches both sides alike. The wait is at most the default patience of 8 s, and whatever the operator adds to that is always waited. A shorter patience
does not shorten it: the audit once saw a starved peer with no patience ask again for chunks that the vault had served 3.7 s before. The test covers a repeated
request, a read that is under way at a slow member, and a batch whose helper may have lied or restarted.

**A link outlasts a hand-over** by 5 s, so that an acceptance is not lost. A batch whose link closes with no answer was then not accepted, and is taken back at once.

**A wait that has been seen outranks an estimate.** A slow member's rates said that two pieces would be out in 2 s, and they stayed for 12. The time since a piece last left
it is now the least that it is due in, and is the wait that `WorthPayingTwice` judges.

A peer that must restart for late digests serves for one more second.

## What each option gave

The draws are 36 simulated uneven fleets, and the figure is the geometric mean of the worst node over its bound.

| Rule for moving reads | Draws | Slow disks, of 50,000 chunks |
|---|--:|---|
| Late by the link's rate, with the two guards | 1.196 | 50,296, in one run; 54,904 without the guards |
| Late, and 1.4 times behind the average | 1.229 | |
| Also any member that has more than an even part | 1.191 | 50,008, 50,872 and 55,864 |
| The same, with no timer on accepted batches | 1.191 | 50,008 in six runs of six |
| An amount in proportion to the lag, which was kept | 1.190 | |
| The same, without the case of a full link | 1.197 | |

- The second row lost up to 0.7 on throttled fleets. A helper took too much before it had met its throttle, and could not hand any back.
- With a threshold, one stall at the start let a member give away 130 of its 150 reads, since its rate at that moment was 0.
- Waiting for the rest of the job costs `vault-long-tail` nothing. It took 1.22 floors, and 1.19 to 1.25 before.

With one slow member of six and 18 followers, 24 simulated placements took 1.27 floors less 2 s on average, and 1.48 at worst. The last two rules made that 1.19 and 1.25,
and took the draws from 1.182 to 1.176. Leaving an unanswered batch with its helper was tried first, and gave 1.26 and 1.51: most such batches had never arrived.

`TestPlanIsBorneOut` then passed 20 times in a row with the vault starved as above, in 24 to 70 s a night. Under the crash rule every run read exactly 4,000 chunks.
The test of digests passed 40 times in a row under the race detector.

## A far region that held itself back

In `far-from-the-vault` the far members' reads were behind, so they narrowed their pulls to leave the downlink to the vault. That wasted a quarter of the link for 14 s,
since the way to the vault was the limit. They now stop after 2 s if the reads use under an eighth of the downlink. On busy cores two seeds went from 1.55 and 1.48 floors
to 1.20 and 1.21, and the draws from 1.176 to 1.172.

## What is left

- A member that stalls for 2 s near the end still has its last reads taken over by the rule for stalls, as in a45b5564. That cost 0.6 and 1.7% in two of ten runs on slow disks.
- A request that reads no chunk is repeated without this test, since it comes before the job. A starved fleet of 20 made about two such repeats a night.
- A repeat can still cross an answer that the vault has just sent. The audit counts that against P14, which it can do only near the end of a job or after 8 s.
- If every piece that is lacking hangs, nothing shows the fleet's pace, and the repeat waits for the whole patience.

## A busy member is not a stuck one

The rule for stuck pieces first counted all the time between two ticks. In the simulator's `busy` night each peer waits 1.5 s for a processor, so every member took itself for stuck,
and the fleet read 1.13 times a quiet night's reads. `TestALateFleetReadsNoMore` allows 1.06. A tick now adds at most its usual length to the wait, and that night reads 1.05.

## Large even fleets, beside a45b5564

These ran alternately on 32 cores, once each unless two figures are given. "Before" has the rules above for moving reads, and "now" also has the mends of the next paragraph.

| | a45b5564 | Before | Now |
|---|---|---|---|
| `thousand`: seconds | 125; 140 with 14% of the processors stolen | 184 | **190** |
| … copies read; between regions | 1.01; 9.5 and 10.0 | 1.00; 57 | **1.16; 42** |
| … core-seconds per GB; MiB | 76 and 84; 35 | 112; 98 | **127; 56** |
| `slow-looks-dead`: worst floors; copies read | 1.16; 1.07 | 1.41; 1.05 | **1.32**; 1.07, with no run of a45b5564 beside it |
| … core-seconds per GB; MiB | 54; 35 | 92; 61 | **87; 55** |
| `zones`: seconds; MiB; core-seconds per GB | 64.5; 22; 14.8 | | 65.1; **29; 16.7** |
| `line-rate`: seconds; the worst peer's reads | 3.14 to 3.35; 10,501 | 3.26 and 3.45; 10,512 | 3.31; 10,512 |
| `ten-gigabit`: seconds; the worst peer's reads | 6.04 and 6.40; 15,001 | 6.40; 15,805 | 6.24; 15,012 |

**`thousand` and `slow-looks-dead` are still slower and dearer than in a45b5564.** One cause was found with 250 peers. After a lost packet all windows arrive at once, so a node
measured twice its link's rate. Twenty exporters then moved to it, which made it lose more packets. Samples are now longer, and an exporter moves only to an importer that is twice as fast.

What stands in the way is processor time. `thousand` keeps the machine 78 to 90% busy with either build, and with pieces of 2 kB this build needs half as much again for each byte.
With 120 peers on idle cores the excess was about a fifth. A profile spread it over the runtime, the swarm, and the records that `facts`, `depot` and `store` keep for each piece, and no function had over 3%.
The rest of the excess at full size, and the 16% of extra reads, were **not traced**. The reads are new since "before", so the rule for stuck pieces is the first suspect: on a starved
machine a member may look slow, and give up pieces that were only queued. The next step is to log hand-overs and suspicions at that size.

On the same machine, with 15 fleets side by side and three new seeds each:

| Scenario | Worst floors | Held |
|---|---|---|
| `far-from-the-vault` | 1.09, 1.09, 1.10 | 3 of 3 |
| `thin-link-between-regions`, with `--regional-copy` | 1.05, 1.06, 1.07 | 3 of 3 |
| `hundred-newcomers`, less 2 s | 1.13, 1.15, 1.17 | 3 of 3 |
| `slow-member-of-six` | 1.30, 1.37, **1.57** | 2 of 3 |
| `vault-brown-out` | 1.81, 1.82, **1.99** | 2 of 3 |

Neither miss was traced. On four cores that other work kept busy, `slow-disk-member` took 1.16 to 1.21 and `vault-long-tail` 1.20 to 1.24, and each held three times of three.
There the five others missed in most runs.

Thirty idle datasets took 2.7% of a core in one lone agent. The check of `current` had 17% of that, the syncs twice a second 15%, and the status 9%. None was changed.

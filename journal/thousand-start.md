# `thousand`: the time goes at the start

**Result.** 1.24 floors became 1.16. The goal of 1.12 is missed.

## What 1,000 peers must take

The floor is 83.6 s, and counts the headers of full packets. We sampled each link's counters through a run.

| Part | Seconds |
|---|--:|
| The floor | 83.6 |
| Acknowledgements, short packets, TLS, offers and heartbeats | about 4 |
| Links idle for 3% of the time, since uplinks are no wider than downlinks | about 3 |
| So a peer takes, from its own start | 90.5, or 1.08 floors |
| The last peer starts after the first by | 6.5 |

A full link cannot catch up, so the last start decides. For 1.12 it would have to come within 3.2 s. The harness starts peers one at a time: 300 in the first second, and about 95 a second once the processors are full.
We did not separate its own delay from the peers' wait for a processor.

We had taken the run to be bound by the processor throughout. That was wrong: mid-way it used 22 of 32 cores, with the links 97% full.
In the first 13 s the median peer lost 5 s of its link, and the worst lost 11 s.

## Changes

| Change | Its own gain |
|---|---|
| A peer lowers its priority only after 100 ms of processor time, or 3 s | Starts spread over 6.5 s in place of 14. Those two runs were on a shared machine with different loads, so the gain is not shown cleanly |
| A pick compares only 32 words of pieces | Picking fell from 7% of 48 peers' profile to 4%. Side by side, their totals did not differ |
| Short pieces are sampled less for compression | From 2.7% of the profile to 1.8% |
| No sorting of silences, scan for notes, decoding of the roster or quick poll for a handover, where nothing needs them | They were 3% of the profile. Not timed alone |

| 32 idle cores, memory warmed | Median | Worst | Core-seconds per GB |
|---|--:|--:|--:|
| With only the second and third changes; under `perf`, 4% stolen | 1.20 | 1.24 | 58.7 |
| With all; three runs, nothing stolen | 1.13 | 1.16 | 48.3 to 49.5 |

The profiler and the stolen time make that difference look larger than it is.

Of 2,416 core-seconds in the first run, the kernel took 238 to write and read pieces in tmpfs, and about 200 in socket calls. The runtime's monitor took 183 and its scheduler 130, ticks 205, and the last pass 64.
A start costs about 50 ms: 25 to read the roster and open the job, 12 for handshakes, 4 for garbage, and 4 for all packages' `init`. The cloud SDKs are half of that last figure, so they were left.

## Half the rate found a fault

With `-slow 2` the processors should have mattered less, but the worst peer took 1.55 floors, and the median 1.19. A third of the peers finished some 40 s after the rest.
At 2 Mbit/s, eight windows of 16 KiB are over half a second, and requests wait behind them. The windows now hold a third of a second's worth in all, and at least 8 KiB each.

| 48 peers, pieces of 2.5 kB, side by side on busy cores | Before | After |
|---|--:|--:|
| 2 Mbit/s, worst peer over its floor | 1.45 | 1.18 |

At first that applied from the start. On starved processors the peak rate is then low for other reasons, and the median peer at 4 Mbit/s lost 1.2 s more. So it begins after 5 s.
`thousand` took 97.2 and 97.0 s with it, and 97.4 s without. It was not run again with `-slow 2`.

## What failed

| Trial | Outcome |
|---|---|
| Pieces of 5 kB | 1.18 floors for 1.24, as a machine's second run, and 7% less processor time. But with 240 of 800 dead, the orders give the worst reader 1.40 to 1.54 shares for 1.29 to 1.33. Stored jobs would change their IDs too. Dropped |
| Windows of 24 and 32 kB at 4 Mbit/s | 1.33 and 1.46 floors for 1.18, among 48 peers. 13 kB changed nothing |
| A beat that begins sooner, and at lower rates | No difference among 125 peers |

# How many neighbours

A peer dials one neighbour on each ring and is dialled by as many. More links even out the uplinks' load; each costs a write and an acknowledgement at every [beat](processor-cost.md).
Figures are single runs of the outside harness: the median and the worst peer's time over the floor. "Old windows" are from before the change to [flow control](flow-control.md). [Stragglers](stragglers.md) has the runs that first led from three rings to four.

| | Two rings | Three | Four |
|---|---|---|---|
| 300 peers, 4 Mbit/s, busy host, old windows (32 KB for two rings) | 1.26, 1.40 | 1.18, 1.30 | |
| 150 peers, 4 Mbit/s, old windows | | 1.16, 1.24 | 1.12, 1.16 |
| 150 peers, 4 Mbit/s, [today's windows](flow-control.md) | | 1.12, 1.14 | **1.08, 1.10** |
| the same, with 24 KB windows and no term for queueing | | 1.09, 1.10 | |
| `four-million-chunks`, old windows | | 1.09, 1.11 | 1.08, 1.12 |
| `thousand`, old windows (the host withheld 2 and 70 core-seconds) | | 1.17, 1.27 | 1.20, 1.35 |

We kept four. With today's windows they cost 0.44 s of processor time a peer against 0.43 s for three, and three are as fast only with larger windows. `thousand` was faster with three,
but those two runs did not get the same processor time from their host, and we did not repeat them.

The wrong guess was that two rings would save processor time, by making packets larger. Each peer's processor time was:

| | Two rings | Three |
|---|---|---|
| Before the beat | 0.95 s | 0.92 s |
| With its first form (`964451d`) | 0.67 s | 0.77 s |
| With its present form | 0.66 s | 0.61 s |

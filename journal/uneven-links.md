# Thin, slow and wide links in one fleet

Runs are the outside harness's, on 8 cores of a busy machine, and each figure is one run. `uneven-links` has 200 peers at 16 Mbit/s, but for 10 at 4,
15 with an uplink of 1, and 20 with one of 64. Runs were stopped before the 10 slow ones finished; in the one that was not, they took 1.03 times their floor.

## The problem
The worst peer took 1.22 to 1.39 times its floor. A dump of every link's rate showed four causes.
- All peers stood at 98.8% for seconds. Every neighbour and two importers asked a thin peer for the same fresh pieces; one sent over 3 MB to get 0.5 MB out.
- Wide uplinks ran at a third of their rate, since a window is the same for every neighbour.
- A thin peer lost its first 5 to 8 s to its own queue.
- One peer had four slow and two thin neighbours out of nine, and half the usual rate all night.

A *courier* is the one neighbour that passes a thin peer's piece on. The figures are times over the floor.

| Change, on top of those kept before it | Seed | Median | Worst |
|---|--:|--:|--:|
| Before | 72 | 1.16, 1.26 | 1.24, 1.39 |
| A thin peer gives each piece to one courier; wider windows for links that answer sooner | 72 | 1.13 | 1.20 |
| Wide uplinks call more peers; pulses five times as often at first | 72 | 1.16 | 1.18 |
| In place of those windows and calls, a flag for spare uplink; couriers give receipts | 72, 71, the scenario's own | 1.11, 1.09, 1.10 | 1.16, 1.22, 1.21 |
| The first queue is drained faster | 71 | 1.09 | over 1.31: the peer among slow ones |
| That peer, and wide uplinks, call up to four more | 71 | 1.10 | 1.15 |
| The flag is believed only while its link answers quickly | 72 | 1.11 | 1.17 |

## Wrong guesses
That the time a neighbour takes to answer would show whether it has uplink to spare. Most of that time is the [beat](processor-cost.md) and the asker's own queue, so the sender has to say so with a flag.

That the sender's word would then do. On `checksum-quiet`, where all links are alike, downloads start slowly, so ordinary peers sent more than they had ever received. They raised the flag,
were asked for more, and so kept it raised. The night took 1.36 and 1.38. With the check on latency, and a higher bar for calling more peers, it took 1.19.

## Other mixes, which still miss
| Fleet | Before | After |
|---|---|---|
| 100 peers at 32 Mbit/s; uplinks of 2 for 20, of 8 for 10, of 128 for 15 | median 1.42, worst over 1.7 | 1.18, worst 1.54 |
| 90 peers at 16 Mbit/s; 25 at 4; uplinks of 0.5 for 3, of 64 for 6 | median 1.63, worst 1.64 | 1.37, worst 1.59 |

In the first fleet the last four peers were of one region, which was probably short of uplink: nothing lends uplink across regions.

In the second, the fleet waited for the three thin peers' pieces. Wider windows for slow imports did not help (1.69), and were dropped. Instead, a thin peer that cannot finish sending in time now lets itself be suspected,
so that others read its part. At first it judged by its own time left, which changed nothing, since it is the one behind. Then it left out the pieces that couriers had yet to fetch (1.52).
Such a peer still loses 12 s or more to its first queue. And while it is suspected it draws up to 43 links, from peers that dial whoever has gone silent.
With that last change, seed 71 of `uneven-links` took 1.15 at the median and 1.17 at worst.

## What it cost an even fleet
`thousand` had not been run with any of this. On a machine that was short of processors, its peers started over 8 s, and it took **1.56 at the median and 1.78 at worst**. After such a start most peers
trail two neighbours, so most called more. The typical peer ended with 18 links instead of 12, and their queues kept it behind. A peer now calls only if few of its neighbours are delivering, and
another run with a slow start kept to 12 links. We had by then built the same thing twice, once for slow neighbours and once for liars (`d5a888f`). What remains takes its condition from one, and its way of calling from the other.

The same runs showed up to 8 peers of 330 taking a stall of their own process for a full uplink. Some of those then gave next to nothing for the rest of the night. Now a peer whose own timer was late ignores the delays that follow, and
a limit on its uplink rises quickly until the queue has come back once. In two runs since, with less load beside them, at most one peer was limited, for seconds. With both changes seed 72 of `uneven-links` took 1.08 at the median and 1.15 at worst.

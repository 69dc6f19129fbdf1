# Line rate on separate machines

## The question

On one machine, the peers of a fast fleet share its processors and its memory bus, their disks are loop devices, and no link has any delay. It holds about a dozen at 2.5 Gbit/s.
Does mete stay near the floor when two dozen peers each have their own disk and processors, at several Gbit/s, in three regions that are far apart? Does it when a fifth of them lose
power at the peak? How do 991d55c, libtorrent and a bare relay fare on the same links?

## The machines

Six peers came first, to learn what a link and a disk carry, and then eighteen more. Each was a virtual machine with 8 AMD EPYC cores and its own ext4 disk, a loop device that wrote 2.7 to 3.7 GB/s.
Each region had a vault with 4 cores. Round trips between the regions were 60, 80 and 140 ms, with BBR and no added loss.

The links are tunnels with an MTU of 60,000, and take over a core of each machine. With all 24 sending at once, iperf3 got **1.8 to 5.1 Gbit/s** out of each, and 3.5 at the median.
The hosts withheld 1 to 41% of the processors, and the slow machines changed from run to run. So these links cannot show 10 or 25 Gbit/s, and uncapped they have no fixed floor.
We therefore ran everything again under a cap of 2 Gbit/s, where one copy takes 28 s.

`bench/machines.py` starts the peers together on one generated file of 7 GB, and checks each copy's SHA-256. Every copy of every run was exact.

## The first series

mete is 51a01f6f. The programs ran in turn. Times are seconds for the slowest undisturbed peer, with the median in brackets.

| | mete | 991d55c | libtorrent | The relay |
|---|---|---|---|---|
| Uncapped | 26.9 (18.7), 27.3 (18.9), 31.9 (19.6) | 33.6 (23.5), 32.5 (25.8), 49.7 (27.8) | 33.7 (25.5), 47.1 (25.5), 38.8 (27.7) | 36.3 (36.2) |
| At 2 Gbit/s | 31.9 (31.2) | 43.0 (36.6) | 42.6 (41.9) | 38.1 (37.6) |
| The same, and five lose power after 14 s | 36.8 (33.8) | 40.0 (38.6) | 38.2 (37.9) | Survives no fault |
| The same, after 2 s | 34.4 (33.7) | | | |
| Copies read | 1.00–1.03 | 1.00–1.01 | 1.31–1.59 | 1.01 |
| Core-seconds for each GB | 3.0–3.6 | 4.7–5.9 | 9.1–12.1 | 2.7–2.9 |
| Peak memory, MiB | 227–230 | 113–119 | Maps the whole file | 650 |

At 2 Gbit/s mete took **1.14 floors, and 1.31 or 1.23 with the power cut.** It was 1.0 to 1.7 times as fast as libtorrent, and so **not twice as fast.** Under the cap no program could be, since libtorrent took under two floors.

The five were started again once the others had finished. Each had held 2.9 to 3.0 GB at its last progress event, and fetched the other 4.0 to 4.1 from its peers.

libtorrent 2.0.8 got its hashes for free, and does not encrypt, sync or read back. We tried it three ways, and kept the last: a swarm in each region with one reader (57.1 s, 3.00 copies), or with eight (35.8 s, 6.29 copies),
and one swarm with six readers. The relay is a ring that was made for a dozen peers, so the slowest machine sets the pace for all.

## What only these runs showed

Where a region had a slow member or had lost some, its fast peers stood at 97 to 99% for 2 to 4 s while other regions finished. They were waiting for pieces which that member should have imported.
[Slow importers](slow-importers.md) has the mend, which was made in the simulator.

## The second question

Is that wait gone on real links, and does the changed data path keep the figures above?

mete is aff88238 here, on 27 fresh machines of the same sizes. The rivals ran once each, between mete's runs.

| | mete | 991d55c | libtorrent |
|---|---|---|---|
| Uncapped | 30.2 (19.4), 29.2 (19.9), 32.8 (20.6) | 33.9 (24.8) | 34.2 (27.8) |
| At 2 Gbit/s | 33.7 (31.5), 31.7 (31.3), 34.4 (30.9) | 37.0 (34.2) | 41.1 (40.5) |
| The same, and five lose power after 13 s | 36.1 (32.7), 38.2 (31.3) | | |
| The same after 6 s, and their machines answer nothing | 38.8 (32.2) | | |

That is **1.13 to 1.23 floors on a quiet night, and 1.29 to 1.39 with the power cut.** The fleet read 1.00 or 1.01 copies, and the largest peer took 243 MiB.

In the one uncapped run whose progress we read, one peer of 24 stood at the end, where eight had before. But **the slowest peer is no quicker.** Uncapped, it is a machine that is slow for the whole run.
After the first two power cuts the last three peers were of one region, and finished together, 3 and 7 s after the median. So a region still waits for something there, which we did not trace.

## The answer

Line rate holds at 2 Gbit/s, with and without the power cut. Uncapped, the typical peer gets 2.7 to 3.0 Gbit/s from start to `done`, where iperf3 got 3.5 within a region. Nothing here says what mete does at 10 or 25.

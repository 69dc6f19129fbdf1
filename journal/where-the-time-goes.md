# Where the time goes

[The third table](#the-third-table) is the latest, and ends with what stands in the way.

## The question

No large fleet has run with real piece sizes, a disk for each node, and uneven links. One machine cannot hold such a fleet: 192 copies of 3 GB are 576 GB,
and the links add up to 150 Gbit/s. On such a fleet, how far from its floor is each node on a first night, on a night with 1% changed, and in a rollback?
In which phase is the rest spent, and what does the node wait for there? What changes when a fifth of the nodes lose power at the peak, some are slowed,
and a region is cut off? How do a45b5564 and libtorrent fare on the same machines?

## The fleet

**This is 192 nodes and 3 GB, where the nightly sync that mete is meant for has 800 nodes and 40 GB.** We could borrow at most 200 machines, and the disk that can lose power holds 8 GB, which must take
two versions and a twin. Each node is a virtual machine with 2 AMD EPYC cores, 8 GiB and its own ext4 disk. There are three regions of 64, with round trips of 60, 80 and 140 ms, and BBR.
One `mete vault` with 8 cores stands in the first region. It serves a repository from `mete publish`, and lets each reader have 20 MB/s. The agents run with `--release current --hard-links`, and otherwise with the defaults.

| Class | Nodes | Link, Mbit/s | Disk, MiB/s | Floor of a first night, s | Floor of a later night, s |
|---|--:|--:|--:|--:|--:|
| Fast | 78 | 700 | 250 | 34.3 | 11.4 |
| Medium | 39 | 500 | 125 | 48.0 | 22.9 |
| Slower | 27 | 450 | 125 | 53.3 | 22.9 |
| Slow disk | 30 | 700 | 50 | 57.2 | 57.2 |
| Thin link | 18 | 250 | 100 | 96.0 | 28.6 |

A link's cap holds each way. A disk has the same cap for reads as for writes, and 3,000 operations a second for each.

The release is random data in 60 large files and 1,000 small ones, which makes 12,685 pieces of 240 kB. The largest file has 28% of the bytes. A changed night overwrites it in twenty places,
and replaces one large file and ten small ones, which is 1% of the bytes in all. The first such night finds no twin of the largest file, and the second does.
Between nights the caps are lifted, so that idle work ends in seconds. Each copy is then hashed from the disk with SHA-256, and dropped from the page cache.

The faulty night is a first night. After 15 s the 39 medium nodes lose power for 42 s, one whole region is cut off from the others and from the vault for 21 s, and 12 fast nodes
fall to 50 Mbit/s and 10 MiB/s for 50 s. The 94 other nodes are the healthy ones.

## How it is counted

`bench/nights.py` plays the nights, and `bench/nights-report.py` makes the figures. All times run from the move of the pointer.

**The limit.** A node must receive and write every new byte, and read every byte back. Its *floor* is the longest of those three at its caps, as if they overlapped fully.
The fleet's uplinks can supply all nodes at their floors if data is a fluid, and a share of the vault takes 0.8 s, so neither raises the limit. The floor leaves out the processors.
The links are tunnels that run on the nodes' own cores, and cost about 40 core-seconds in a first night, of the 69 that a fast node has within its floor. The hosts withheld about 10 more.

**The phases.** The vault's meter shows when a node *noticed* the release and asked for its seal. It has *resolved* when its job starts, which includes taking over what the last version has.
`mete-lab agent --timeline` gives the end of its *vault reads*, the end of the *exchange*, and the time of each request. The events `done` and `switched` end the *read-back* and the *switch*.

**What a node was doing.** Twice a second we read the kernel's counters for the processors, the link each way and the disk. The busiest of those gets the share of that half second for which it was in use.
The rest counts as waiting, for whatever the timeline shows to be outstanding. So "on disk" includes reads that were not needed.

## The first table

mete is 0fea387b. Each night ran once. **All 960 copies were exact.** Cells with three times give the seconds until half, 90% and all of the healthy nodes had finished.

| | First night | 1% changed, no twin | 1% changed, with a twin | Rollback | First night with faults |
|---|--:|--:|--:|--:|--:|
| **The limit** | 48, 57, 96 | 23, 57, 57 | 23, 57, 57 | 23, 57, 57 | 53, 96, 96 |
| Noticing | 1.1, 1.3, 1.4 | 1.1, 1.3, 1.4 | 0.9, 1.4, 1.6 | 1.0, 1.1, 1.4 | 1.1, 1.5, 1.5 |
| Resolving | 1.2, 1.5, 1.7 | 14, 34, 34 | 15, 35, 49 | 24, 58, 59 | 1.3, 1.7, 1.8 |
| Vault reads | 7.6, 16, 57 | 18, 34, 46 | 18, 35, 49 | None | 25, 44, 55 |
| Exchange | 66, 87, 125 | 47, 49, 51 | 34, 76, 80 | None | 67, 115, 120 |
| Read-back | 69, 103, 128 | 47, 92, 92 | 48, 118, 120 | 24, 59, 59 | 72, 121, 127 |
| **Switch** | 69, 103, 128 | 47, 92, 92 | 48, 118, 120 | 24, 59, 59 | 72, 121, 127 |
| Floors: median, slowest 1%, worst | 1.49, 2.48, 2.51 | 2.06, 4.24, 4.25 | 2.12, 3.00, 3.00 | 1.06, 1.21, 1.28 | 1.53, 2.09, 2.09 |
| The goal | 1.25 | 1.25 | 1.25 | 1.25 | 1.5 |
| Copies of the new data billed | 1.002 | 1.09 | 1.10 | 0 | 1.10 |
| Other chunks billed, for seals and pointers | 2,708 | 1,075 | 1,094 | 1,774 | 2,656 |
| A piece from a peer, ms: typical, slowest 1% | 110, 740 | 190, 1,000 | 190, 2,500 | | 110, 740 |
| A piece from the vault, with its wait in the queue | 440, 3,000 | 440, 12,000 | 260, 740 | | 740, 4,200 |
| Storing a piece | 1.7, 310 | 5.8, 440 | 55, 2,500 | | 1.2, 370 |
| Up to the 90% mark: on disk | 43% | 76% | 89% | 95% | 47% |
| … sending | 25% | 0% | 0% | 0% | 25% |
| … receiving | 14% | 0% | 0% | 0% | 15% |
| … computing, with the tunnels | 10% | 4% | 2% | 1% | 7% |
| … waiting for a neighbour's answer | 5% | 2% | 2% | 0% | 5% |
| … waiting for anyone to offer a piece | 1% | 12% | 4% | 0% | 0% |
| … waiting for anything else | 2% | 6% | 3% | 4% | 1% |

The machines were busy, and hardly waited. They were busy with more than the floor counts.

- **A first night reads the disk 1.35 to 1.8 times.** Pieces of 240 kB are too small for direct I/O, and mete evicts all but 256 MiB from the page cache. So most pieces that a node serves
  are read from its disk, in about 35,000 reads of 70 kB. mete takes 26 core-seconds, where a fleet of twelve with pieces of 960 kB took 15.
- **Slow disks take 1.7 floors, since the read-back starts late.** It begins after 20 s, and shares the disk with serving. It slows the writes by a third, and runs alone for the last 18 s.
- **The read-back slows the exchange.** Once it fills a fast node's disk, that node receives 45 MB/s in place of 68.
- **A full uplink slows the download.** For their first 50 s the thin nodes send at their cap and receive at 50 to 85% of it. Afterwards they receive at 100%.
- **A changed night spends 7 to 34 s before its job starts,** reading and hashing the changed file. With a twin it reads 2.0 copies in all, which is slower than with none.
- **The fast nodes then wait for the slow disks.** Those start their jobs after 34 s, and only then read their shares from the vault. A fast node that could be done after 28 s waits until 34 or 47 s.

**Why the last were last.** By the clock they are the thin links on a first night and the slow disks on the others, which are slower machines. In floors, the worst three of the first night are fast nodes
whose hosts withheld their processors: they computed for 53 to 74% of the night. On changed nights the worst are all the fast nodes together, waiting for others.
The faults cost the healthy nodes next to nothing, and the region that was cut off finished with the rest, since it already held nearly every piece between its members.

## The second question

What do larger pieces, a read-back that yields to serving, and an earlier read-back each gain on capped disks and links? Is it really the full uplink that slows a download?
One machine has too few cores for a fleet at these rates, so 48 machines of the same classes play first nights of 2 GB.

mete is 42916461 with pieces of 480 kB, and each row ran once. All 192 copies were exact. The figures are median floors, and a change of 0.1 is within the noise, since noticing alone took 0.7 to 2.8 s.

| | Fast | Slower | Slow disk | All |
|---|--:|--:|--:|--:|
| Nothing else changed | 1.63 | 1.54 | 1.70 | 1.62 |
| The read-back makes one read at a time while serving is slow | 1.64 | 1.51 | 1.77 | 1.63 |
| That, and its first try comes after 1/32 of the data, and not 1/3 | 1.48 | 1.40 | 1.50 | 1.48 |
| One read at a time, and `--upload-limit` at 85% of each link | 1.70 | 1.48 | 1.68 | 1.65 |

- **Larger pieces cut mete's processor time by a quarter,** from 8.8 to 6.3 core-seconds for each GB, and its reads from 16,000 to 4,900 for each GB. These are other machines, so we also ran seven peers on one.
  There pieces of 240, 480 and 960 kB cost 4.2 to 4.4, 2.9 to 3.2 and 2.6 core-seconds for each GB. Direct I/O for pieces of 240 kB gave only 3.9. So a seal of over a GB may now have pieces of up to 512 KiB in any fleet.
  With direct I/O the read-back no longer slows the download much, and yielding to serving gains nothing. We dropped it.
- **The guess about the full uplink was wrong.** With room left on their uplinks, the slower nodes still received 44 of their 56 MB/s. They are short of supply, since faster neighbours are served first and nearly all uplinks are full.
- **The read-back starts too late on every disk.** It tries a thirty-second of the copy to learn the disk's speed. A throttled disk that has been idle lets a burst through, so the try overstates the speed two to four times.
  Fast nodes began 2 to 3 s before their downloads ended, and needed 9 s.

The same 48 machines are then asked whether the mended read-back and the mended changed night hold on capped disks, before a large fleet is borrowed again.
With 4ec1aaf5 a first night took 1.38 floors at the median, and the read-back ended 0.2 s after the download on all but the slow disks. Changed nights took 1.64 with no twin, and 1.11 with one. All 144 copies were exact.

## The third question

Does all that hold on the large fleet, and how do a45b5564 and libtorrent fare on the same machines? Do the slow disks gain if they stop serving while their read-back is late?

## The second table

**This is 144 nodes and 3 GB,** since 192 machines could not be had again. The classes are the same, with 57, 30, 21, 24 and 12 nodes, and 70 are healthy in the faulty night. The data is new, in pieces of 480 kB.
mete is c15426cc. Each night ran once, and **all 1,872 copies of all three programs were exact.** The agents now make a twin of the largest file before its first change.

| | First night | 1% changed | 1% changed again | Rollback | First night with faults |
|---|--:|--:|--:|--:|--:|
| **The limit** | 48, 57, 96 | 23, 57, 57 | 23, 57, 57 | 23, 57, 57 | 53, 96, 96 |
| Noticing | 0.8, 1.1, 1.2 | 1.5, 1.8, 1.9 | 0.8, 1.0, 1.4 | 0.8, 1.0, 1.1 | 1.2, 1.5, 1.7 |
| Resolving | 1.0, 1.3, 1.6 | 1.7, 2.1, 2.4 | 1.1, 1.3, 2.3 | 23, 58, 59 | 1.6, 1.7, 2.1 |
| Vault reads | 9.1, 11, 12 | 2.1, 5.2, 5.9 | 1.3, 3.1, 4.1 | None | 13, 42, 50 |
| Exchange | 61, 70, 119 | 8.2, 8.7, 32 | 5.4, 5.8, 6.7 | None | 63, 114, 123 |
| Read-back | 63, 91, 119 | 27, 62, 86 | 24, 59, 59 | 23, 58, 59 | 72, 114, 123 |
| **Switch** | 63, 91, 119 | 27, 63, 86 | 24, 59, 60 | 23, 58, 59 | 72, 114, 123 |
| Floors: median, slowest 1%, worst | **1.34, 1.85, 1.88** | 1.22, **1.50, 1.51** | 1.12, **1.27, 1.31** | 1.04, 1.12, 1.15 | 1.41, **2.09, 2.09** |
| The goal, which bold figures miss | 1.25 | 1.25 | 1.25 | 1.25 | 1.5 |
| Copies of the new data billed | 1.002 | 1.008 | 1.010 | 0 | 1.06 |
| Other chunks billed, for seals and pointers | 1,868 | 1,070 | 980 | 1,177 | 1,912 |
| A piece from a peer, ms: typical, slowest 1% | 160, 620 | 310, 1,500 | 260, 1,200 | | 160, 880 |
| A piece from the vault, with its wait in the queue | 880, 5,900 | 310, 880 | 310, 740 | | 1,000, 5,000 |
| Storing a piece | 2.9, 310 | 2.9, 310 | 9.7, 260 | | 4.1, 310 |
| Up to the 90% mark: on disk | 43% | 87% | 94% | 96% | 46% |
| … sending | 26% | 0% | 0% | 0% | 23% |
| … receiving | 21% | 0% | 0% | 0% | 18% |
| … computing, with the tunnels | 3% | 1% | 1% | 0% | 5% |
| … waiting for a neighbour's answer | 4% | 2% | 1% | 0% | 4% |
| … waiting for anyone to offer a piece | 1% | 3% | 0% | 0% | 2% |
| … waiting for word of the release | 1% | 5% | 2% | 2% | 2% |

On a changed night the seals and pointers cost a third as much as the new data, so the whole bill is 1.34 to 1.37 copies of the change. A rollback reads its copy back while it resolves.

The rivals ran afterwards on the same machines. Each cell has the floors of the median, the slowest 1% and the worst, and then the copies of the new data billed.

| | First night | 1% changed | Rollback | First night with faults |
|---|--:|--:|--:|--:|
| mete | 1.34, 1.85, 1.88; 1.00 | 1.22, 1.50, 1.51; 1.01 | 1.04, 1.12, 1.15; 0 | 1.41, 2.09, 2.09; 1.06 |
| a45b5564, with `--seal` | 1.61, 2.16, 2.17; 1.01 | 2.62, 4.62, 4.63; 1.18 | 2.93, 3.10, 3.20; 0 | 1.60, 2.34, 2.34; 1.09 |
| libtorrent 2.0.8 | 1.15, 1.68, 1.72; 3.11 | 1.19, 1.67, 1.71; 12.6 | Not run | 1.21, 1.58, 1.58; 2.47 |

**libtorrent is faster than mete on a first night,** and level on a changed one. It ran as one swarm with 16 neighbours and 12 readers of the vault. It does not encrypt, sync or read back, and it changes its only copy in place.
It also serves from the page cache, which holds all of 3 GB but would not hold 40, and it may report done while much of the copy is still only there.

**Why the last were last.** By the clock they are the slower machines. In floors, the worst of the first night is a fast node whose uplink was full for half of the night. The next two, and the worst
of the faulty night, computed or were denied their processors for 43 to 75% of it. On the first changed night one slow disk took 86 s, most likely because its twin was not ready.

## What stood in the way then

- **The uplinks have no slack.** Each node can send only what it receives, so the fleet meets its floors only if every uplink is full from the first second. The floor allows nothing for a start,
  and full rate came after about 4 s in the first run, which is 0.12 of a fast node's floor. At 40 GB it would be 0.01.
- **Serving reads the disk.** On a first night the fast nodes read 2.0 copies and the slow disks 1.3, since only 80 MiB stay in memory. On 48 machines the fast nodes' download fell from 78 to 57 MB/s
  once the read-back filled their disks. A link's writer waits for the disk, and its messages wait with it. Reading ahead for it has not been tried.
- **Slow disks serve what they cannot spare.** [A trial patch](performance/late-disks.patch) has a member ask to be spared while its read-back is late. In one run it took the slow disks from 1.39 to 1.34 floors
  at the median, and from 1.67 to 1.54 at worst. The whole fleet went from 1.34 to 1.33. That is too near the noise to adopt without more runs.
- **The processors of these machines.** A fast node has 69 core-seconds within its floor. mete takes 17, the tunnels and the rest 32, and the hosts withheld 9 to 14 on average, and far more from a few.
- **A changed night is at the disk's limit,** and reads 1.02 to 1.09 copies. On the fast disks, 1 to 2 s of noticing and resolving are another 0.1 to 0.2 floors. Only `--fresh` can go below the floor, and it was not run here.

## The fourth question

A model of these disks in the simulator says that nodes gain a sixth if they ask first for what their neighbours have in memory. Do the real slots keep a piece for long enough,
and does the gain survive real throttles and processors? Does a read-back that goes on while the fleet gathers shorten a changed night? One machine has too few cores and disks
for these rates, so 48 machines of the same classes play nights of 3 GB, with and without each change.

The starting point is fc9b8afc, and the pieces have 640 kB. Each row is one first night, and all 336 copies were exact. Cells give the floors at the median and at worst.
The fleet asks for the pointer every two seconds on average, so noticing is a matter of chance, and each second of it is 0.03 of a fast node's floor.

| | Noticed, s | All | Fast | Slow disk | Copies read by fast nodes, and by slow disks |
|---|--:|--:|--:|--:|--:|
| No change | 2.5 | 1.46, 1.72 | 1.48, 1.72 | 1.60, 1.63 | 2.35, 1.36 |
| [Warm pieces first](serving-from-memory.md#large-fleets-with-mixed-disks) | 3.4 | 1.34, 1.47 | 1.35, 1.39 | 1.43, 1.47 | 1.82, 1.07 |
| **And the read-back starts after 1/32 of the data, with three reads at a time** | 0.7 | 1.25, 1.42 | 1.27, 1.42 | 1.24, 1.26 | 1.73, 1.08 |
| That, and [a piece is read as soon as it is asked for](performance/read-ahead.patch) | 1.2 | 1.26, 1.74 | 1.25, 1.46 | 1.23, 1.29 | 1.60, 1.09 |
| Six reads at a time, and no requests while ten writes wait | 0.8 | 1.25, 1.75 | 1.31, 1.48 | 1.20, 1.30 | 1.71, 1.12 |
| Six reads, reading when asked, and 48 MiB taken for warm in place of 24 | 0.9 | 1.25, 1.78 | 1.26, 1.43 | 1.25, 1.32 | 1.77, 1.14 |

The row in bold was shipped. The last three rows gained nothing that one run can show. Their worst node is the same machine each time, whose host withheld its processors.

- **The model missed one thing.** Once the slow disks stopped serving, they read only 40 of their 52 MB/s. The read-back made one read at a time, and that read waited behind the writes. Before, the reads for neighbours had filled the gaps.
- **A changed night left its disk idle for one to three seconds.** Nothing arrives until the seal's table has been read and has crossed the fleet. The read-back took that wait for a slow download, gave up, and began again afterwards.
  It now leaves the wait out of the download's speed. The fast nodes took 1.22 floors, of which 0.18 was noticing, and read 1.02 copies. On the 144 machines they had taken 1.41 and read 1.09.

## The fifth question

What do the same 144 machines take with the final code, on a first night, a changed night, a rollback and a night of faults? In regions of 16 a fast node has few equals, and imports an eighth of the data, so the 48 machines cannot tell.

## The third table

**This is 144 nodes and 3 GB,** with the classes, delays and faults of the second table, on other machines of the same kind and with new data (`--seed 7`). mete is e43d518c.
Each night ran once, and **all 720 copies were exact.** The rivals were not run again. Cells with three times give the seconds until half, 90% and all of the healthy nodes had finished.

| | First night | 1% changed | 1% changed again | Rollback | First night with faults |
|---|--:|--:|--:|--:|--:|
| **The limit** | 48, 57, 96 | 23, 57, 57 | 23, 57, 57 | 23, 57, 57 | 53, 96, 96 |
| Noticing | 1.2, 1.4, 1.8 | 1.1, 1.3, 1.4 | 1.0, 1.1, 1.4 | 0.9, 1.3, 2.0 | 0.8, 1.1, 1.3 |
| Resolving | 1.3, 1.6, 2.6 | 1.3, 1.5, 1.8 | 1.1, 1.4, 1.8 | 24, 58, 59 | 1.1, 1.3, 1.4 |
| Vault reads | 8.1, 10, 15 | 1.5, 4.2, 4.6 | 1.4, 4.9, 5.6 | None | 23, 24, 37 |
| Exchange | 58, 68, 116 | 7.5, 8.5, 10 | 7.7, 9.0, 50 | None | 62, 109, 116 |
| Read-back | 59, 69, 118 | 24, 60, 60 | 24, 59, 85 | 24, 58, 59 | 65, 109, 116 |
| **Switch** | 59, 69, 118 | 24, 60, 60 | 24, 59, 85 | 24, 58, 59 | 65, 109, 116 |
| Floors: median, slowest 1%, worst | 1.24, **1.74, 1.77** | 1.08, 1.18, 1.22 | 1.07, 1.21, **1.49** | 1.06, 1.17, **1.32** | 1.25, **1.66, 1.66** |
| The goal, which bold figures miss | 1.25 | 1.25 | 1.25 | 1.25 | 1.5 |
| The same floors in the second table | 1.34, 1.85, 1.88 | 1.22, 1.50, 1.51 | 1.12, 1.27, 1.31 | 1.04, 1.12, 1.15 | 1.41, 2.09, 2.09 |
| Copies of the new data billed | 1.002 | 1.008 | 1.011 | 0 | 1.08 |
| Other chunks billed, for seals and pointers | 1,949 | 1,075 | 1,059 | 1,213 | 1,763 |
| A piece from a peer, ms: typical, slowest 1% | 130, 620 | 310, 2,100 | 370, 1,800 | | 130, 740 |
| A piece from the vault, with its wait in the queue | 880, 4,200 | 220, 740 | 260, 620 | | 620, 3,500 |
| Storing a piece | 3.4, 310 | 2.9, 310 | 12, 310 | | 3.4, 310 |
| Up to the 90% mark: on disk | 37% | 94% | 95% | 95% | 41% |
| … sending | 26% | 0% | 0% | 0% | 23% |
| … receiving | 25% | 0% | 0% | 0% | 25% |
| … computing, with the tunnels | 3% | 1% | 1% | 1% | 3% |
| … waiting for a neighbour's answer | 4% | 0% | 0% | 0% | 4% |
| … waiting for anyone to offer a piece | 2% | 0% | 0% | 0% | 2% |
| … waiting for word of the release | 2% | 3% | 3% | 3% | 1% |

On the first night the medians were 1.27 for the fast nodes, 1.22 for the medium ones, 1.25 for the slower ones, 1.15 for the slow disks and 1.17 for the thin links. 68 of the 144 nodes took over 1.25.
The fast nodes read 1.45 copies from their disks and the slow disks 1.06, where they had read 2.04 and 1.29. The nodes that lost power took 2.24 floors, of which the outage is 0.9, and those that were slowed took 2.6.

**Why the last were last.** By the clock they are the slower machines, as before. In floors, the two worst of the first night are fast nodes from which the hosts withheld 70 and 58 of about 120 core-seconds.
The third took 1.54 floors with its processors free, and waited for answers for 13% of the night; we did not find out why. The worst of the faulty night computed or was denied its processors for 64% of it.
On the second changed night one slow disk wrote 0.9 GB, which is the largest file. Its host had withheld its processors between the nights, so its twin was only half made. The worst of the rollback noticed last, and computed or was denied its processors for a fifth of the night.

### What stands in the way

- **The processors of these machines decide the worst node.** A fast node has 69 core-seconds within its floor. mete takes 16, the tunnels and the rest 30, and the hosts withheld 10 on average and up to 70.
  Even with a mete that cost nothing, a node that is left with less than one core could barely carry its tunnels.
- **The start takes 3.5 s, which is 0.10 of a fast node's floor.** Noticing takes 1.2 s. The rest goes on linking up, on reading the seal's table once and spreading it across three regions, and on the first reads. At 40 GB it would be 0.01.
- **The uplinks have no slack.** The fast nodes receive 77 to 79 of their 87.5 MB/s and send as much, which is another 0.12. The slow disks send only 0.68 copies. Holding back their requests while ten writes wait raised that from 0.55 to 0.80 on 48 machines, but no gain in time showed.
- **The last pieces are cold.** They come from disks that the read-back has filled, which costs the fast nodes most of the remaining 0.05. Reading each piece as soon as it is asked for gained nothing that one run could show.
- **A changed night bills 1.36 to 1.37 copies of the change, for a goal of 1.25.** The data is 1.01 of that. Each node also reads the pointer and the seal's list of 1,060 files, which is about seven chunks however little has changed.
  Peers cannot pass that list on, since a node needs it to name the job that it would join. The goal holds from about 30 changed chunks for each node, and these nights had 21.

# Pieces of their true size

*5 January 2027. A piece of over 32 KiB travels in parts, other messages pass between them, and the
receiver grants a window in bytes. A piece still comes whole from one neighbour. The uplink's limit
and the relays stay. This stands.*

Times are the outside harness's, over the floor: the median peer's, then the worst's. Each is one run,
on a machine of 32 cores with BBR. The harness's scenarios are in [performance-history.md](performance-history.md).

## The problem

Our headline figures came from nights with pieces of a few kilobytes. The 40 GB archive has 640 KB.
With pieces of that order `large-pieces` took 1.30 to 1.36 floors, and `small-fleet` 1.23, where
libtorrent took 1.10 and 1.09. Smaller pieces would cure that, but multiply the claims.

## The cause

We guessed that the windows were to blame: two pieces on each of eight links are 0.8 s of the link.
We also suspected the tail, and the duplicates that hedging asks for. A dump of every link, each
second, said otherwise. The rate was low in mid-run, a peer got only one or two duplicates, and
**peers with ordinary links had put a limit on their own uplinks,** one at a quarter of its rate.

A piece was one frame, so a heartbeat waited behind it, for half a second or more. That looks just
like the full queue of [a thin uplink](stragglers.md). Requests waited there too, so each direction
of a link held up the other.

## The options

All were raced behind switches in one build, with the datasets cut to 120 and 300 MB. Up to ten fleets
shared the machine, which was 40 to 72% busy. In the runs with a star, over a tenth of it was stolen,
so they are only hints.

| | `small-fleet` | `large-pieces` | `lossy-regions` |
|---|---|---|---|
| As it was | 1.29, 1.35 | 1.15, 1.31 | 1.51, 1.52 |
| No limit on the uplink | 1.19, 1.26 | 1.08, 1.09* | |
| and four pieces on each link | 1.17, 1.23 | | |
| and 4 pieces over all near links | 1.14, 1.30 | | |
| and 6 | | 1.17, 1.49* | |
| and 8 (the idea is in `7c603bb`) | 1.08, 1.09 | | |
| Parts, with no window | 1.14, 1.19 | 1.07, 1.14* | 1.24, 1.29 |
| and shorter writes, and asking further ahead | 1.13, 1.18 | 1.09, 1.18* | |
| Parts, and a window in bytes | 1.08, 1.13; 1.06, 1.09 | 1.11, 1.12*; 1.08, 1.09* | 1.33, 1.38; 1.43, 1.52 |
| the same, on a less busy machine | 1.05, 1.05 | 1.05, 1.06 | |
| the same without hedging | 1.04, 1.05 | | |

**One bound over all links** came close, and needs no new message. But it did so only with the
uplink's limit off, which thin uplinks cannot do without (see below), and only at one setting. A
bound of eight pieces is also no bound in time: it is 0.3 s here, and 26 s with 8 MB at 20 Mbit/s.

**Parts alone** end the false alarm, but leave the sharing to TCP. The fastest and slowest peers
drifted 31 pieces apart, and 46 in `large-pieces`. With a window they stayed within 15, since a
straggler's wider window now wins it more.

**Blocks from several neighbours,** as in BitTorrent, were not built. A wrong root would not say whose
block was wrong, and nothing that we measured called for them. So the core still sees whole pieces,
and blame, claims and the bound on memory (`mesh/frames.go`) are as they were.

## Loss between regions

The window made `lossy-regions` worse than parts alone did. All went at full rate until a region had
shared out what it held, and then it waited for imports. A lost packet stops a far link for a round
trip or two, and its window covered one and a half.

| Round trips in a far link's window | 2.5 | 4 | 8 | 4 | **6** | 10 |
|---|---|---|---|---|---|---|
| Least window of a link | 64 KiB | 64 KiB | 64 KiB | 32 KiB | **32 KiB** | 32 KiB |
| Worst peer | 1.28 | 1.25 | 1.17 | 1.13, 1.11, 1.15 | **1.06, 1.07** | 1.06 |

This is with BBR, the host's default, and we could not test another. Cubic slows down at each loss,
whatever our window is, and a peer still has one connection into each region. Expect it to do worse.

## What could go

`uneven-links`, cut to 100 peers and 50 MB, with the slow peers at 12 Mbit/s down, on two seeds:

| | Seed 1 | Seed 2 |
|---|---|---|
| As shipped | 1.12, 1.29 | 1.12, 1.31 |
| No limit on the uplink, and so no relays | 1.34, 2.27 | 1.35, 2.37 |
| No relays | 1.40, 1.45 | 1.42, 1.52 |
| No `balance` | 1.20, 1.32 | 1.18, 1.31 |
| Nor wider windows for wide uplinks | 1.15, 1.33 | 1.22, 1.31 |

The simulator cannot judge the first two. Its messages do not queue behind other links' pieces, so
its `uneven` night gives the same figures without them. It would have had us delete both.

`balance` was less clear, so it got ten seeds, with the slow peers at 4 Mbit/s as in the scenario.
These are the worst of the 95 other peers. Seven fleets shared the machine, and three for seed 10.

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| With `balance` and the wider windows | 1.51 | 1.49 | 1.48 | 1.36 | 1.37 | 1.44 | 1.34 | 1.44 | 1.39 | 1.27 |
| Without | 1.53 | 1.53 | 1.58 | 1.45 | 1.54 | 1.69 | 1.36 | 1.38 | 1.51 | 1.36 |
| `d013375` | 1.46 | | | 1.33 | | | 1.29 | | | 1.28 |

In the simulator, ten seeds of 48 peers took 1.40 (1.34 to 1.70) with it, and 1.42 (1.33 to 2.26) without.
Its gain, 0.08 on average, is less than the spread, and by our rule that would delete its hundred lines. We
kept it, because it won on nine seeds of ten, side by side. So the swarm did not shrink: it grew, by
the parts and by the seam with its controller, which is now package `flow`.

## Small files

A window was counted in pieces of the largest size, so beside one large file it asked for small ones
singly. It now asks until it is full. A simulated night with 3,000 of them went from 3.3 s to 2.6.

## The result

[performance-history.md](performance-history.md#pieces-of-their-true-size) has the scenarios at full size.
`fast-links` varied too much to call: 1.20, 1.05 and 1.03 with parts, 1.43 just before them, and 1.08 and 1.06 at `d013375`.
On the shortened `uneven-links` above, three seeds of four were 0.03 to 0.05 slower than `d013375`, on a busy
machine. At full size, with three fleets side by side and processor time being stolen, the worst of the 190 faster peers took
1.52, against 1.41. Its pieces are short, so parts are not the cause, and with the far windows as they were it took 1.51.
That leaves the rebuilt core and BBR. We have not found which.

With a fifth of the processor time stolen, `small-fleet` took 1.15 to 1.17, and libtorrent 1.06. Our guess is that windows
of some 50 ms cannot ride out a stall of the process, where its second of requests can. In the first race, on a busy
machine, a least window of 64 KiB beat one of 32 (1.09 against 1.13); on a quieter one it lost (1.09 against 1.05).
A window that widens when the peer's own ticks come late is the next thing to try.

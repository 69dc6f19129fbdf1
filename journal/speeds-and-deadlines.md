# Scheduling by speed and deadline

[Uneven fleets](../docs/design/scheduling.md#uneven-fleets) describes the design. This entry says how it came about.

## The problem

Release a45b5564 took about 1.2 floors on even links, and 1.8 at the median on random uneven fleets of
5 to 60 nodes. The fastest nodes suffered most. The swarm had a special case for each kind of slowness:
a race between neighbours, `ample` and `swamped` flags, balancing links, a state machine for thin
uplinks, and a flag for busy exporters. None of them knew how fast anybody was.

## Method

A **draw** is a random fleet with two to four generations of links, up to ten times apart. By chance it
also has thin uplinks, a throttled vault, distant regions, thin racks, late nodes, or liars declared.
A figure is the worst node's time over its own floor, divided by a fluid bound for that fleet.

The simulator gained links that queue as TCP does (`sim/queues.go`), and a draw of real size then takes
two seconds. On twelve draws of the old code it gave a geometric mean of 2.3, where real processes gave
2.0. It has no packet loss, and is too hopeful about lossy regions. All tuning was done there, on
draws under 300. Differences under 0.03 in a mean are noise, and one draw can move by 0.3 after any change.

Real runs had six cores of a machine that others kept 60 to 90% busy, and two fleets ran at once. They
were stopped when the fastest nodes were done, and the times of the rest were projected from their bytes.

## Results

| Real processes, one run each | Median | Ninth decile | Worst | Most copies read |
|---|--:|--:|--:|--:|
| Twelve tuning draws, before | 1.77 | 2.62 | 3.97 | 1.12 |
| The same, with the first version of this design | 1.28 | 1.47 | 2.46 | 1.05 |
| Draws 201 to 220, a45b5564, as measured earlier on nine cores | 1.81 | 3.66 | 5.40 | |
| The same draws, first seen by this design | 1.28 | 1.78 | 3.42 | 1.04 |

The goal was 1.20, 1.5 and 2.0, so **it was missed.** The choice of importers was changed after that
run. Its worst draws then took 2.06, 1.92, 1.74 and 1.24, from 3.42, 2.18, 1.73 and 1.78. The first three
have two regions, with few fast nodes in one of them. libtorrent was not run again.

Fourteen reserved draws were then played to the end on 32 quiet cores, once each. The median went from 1.77 to 1.26.
Each pair is a45b5564 and then this design: 2.30 and 2.02, 2.47 and 1.39, 2.02 and 1.06, 1.58 and 1.27, 1.46 and 1.25, 1.95 and 1.21, 2.52 and 1.27,
1.34 and 1.16, 2.51 and 2.04, **1.06 and 1.14**, 1.57 and 1.19, 1.40 and 1.12, 2.36 and 1.31, **1.32 and 1.38**.
The large even scenarios and those at line rate have no real run with this design.

| Real processes, 24 nodes unless said | Before, as measured earlier | Now |
|---|--:|--:|
| One region far from the vault | 2.33 | 1.15 |
| One slow member of six, with 18 followers | 2.0 to 2.1 | 1.38 twice, with 2.4 and 2.6 copies between regions |
| One member with a slow disk | 1.35 to 1.48 | 1.10 and 1.21. In the first, one helper read 1.01 shares, over that scenario's limit of 1.0 |
| A hundred newcomers, less 2 s | 1.32 to 1.52 | 1.17 and, on the final code and busier cores, **1.38**. In that run one of the eight members was still fetching |
| Nine nodes ten times apart, at up to 625 Mbit/s | | 1.21 |

In the simulator, seven even fleets of 4 to 200 nodes took the same time within 0.01, and read and sent the same.

A simulated night of 10,000 uneven nodes did not end within 30 minutes of one core. With 1,000, the three generations took
1.12, 1.18 and 1.49 floors at the median, and the fastest 2.50 at worst. Followers that fetch from other zones then sent three times
the usual between zones. With the limit on large zones, 270 such nodes sent 12.3 copies in place of 9.4, and the fastest took 1.42 in place of 1.59.

## What each rule gains

These are simulated draws 1 to 24.

| | Median | Ninth decile | Worst | Geometric mean |
|---|--:|--:|--:|--:|
| Before | 1.97 | 3.98 | 5.05 | 2.08 |
| **All rules** | 1.19 | 1.39 | 1.51 | **1.21** |
| without links and importers chosen by speed | 1.45 | 3.23 | 4.79 | 1.63 |
| without a short queue on the way in | 1.35 | 2.49 | 2.66 | 1.41 |
| without carriers | 1.26 | 1.72 | 3.73 | 1.35 |
| without the pace for a choked uplink | 1.20 | 1.96 | 2.55 | 1.33 |
| without delegation | 1.24 | 1.70 | 2.85 | 1.32 |
| without serving faster neighbours first | 1.21 | 1.39 | 1.50 | 1.21 |
| with true speeds remembered from the start | 1.16 | 1.29 | 1.49 | 1.17 |

- Serving faster neighbours first was expected to matter most, and **gains nothing** here, nor on 36 more draws. It should go unless real links show otherwise.
- Two rings within a rack, among liars, took six draws with thin racks from 1.69 to 1.31.
- Smaller windows on far links, while the downlink has a queue, took fifteen fleets with regions from 1.30 to 1.27.
- With six members and 18 followers, the mean went from 1.89 to 1.75 once a lame member fed no zone, to 1.57 once
  first copies went first, and to about 1.3 once followers fetched from other zones.

## What failed

- **Limits in whole pieces, inside the core.** A piece takes a tenth of a second on a slow link, so the queues
  stayed, and bytes counted as they were handed over overstated an uplink threefold. The mean was 1.43. The pacer
  in `mesh`, with rates that receivers report, made it 1.32.
- **Judging a node slow by its rate.** A starved fast node was then served last, and stayed starved. It must have seen its own queue.
- **Always giving a slow node's reads the whole downlink** gave 1.27, against 1.25 for doing so only when they are behind.
- **Probing a narrow uplink.** Each overshoot stalled the download for seconds. It is now tried only after 15 s.
- **Delegation with no answer.** One piece could be lost between two members for seconds. Each batch is now accepted or refused.
- **An importer as carrier,** for a region with no fast node, took two draws from 1.2 to 1.4. It was not tried on real lossy links.
- **Letting fast members fetch from other regions as followers do** gained 0.01, and was dropped.
- **Fetching from other zones whenever neighbours run dry** brought 1.7 copies into a zone of 36 followers. In a large zone the rate must now have fallen too, which gives 1.1.
- **Delegating among equal, busy disks** read 14 to 19% too much on three nodes, since such disks stall by turns. A member whose disk is busy must now be far behind. Which path paid twice there was not traced.
- **A fleet-wide table of speeds** was not built. Introductions of three neighbours are enough, and do not grow with the fleet.

## The stranded member

An earlier prototype left a wiped member behind in 2 of 30 variations of one test. The cause was not in the
fast path. A straggler asks a partner to stay for each member that it has found down. If it finished before its
first call to that member had failed, it asked nobody, and all partners left. The prototype only made stragglers quicker.
With 10 ms of jitter the released code did the same in 24 of 150 small nights. A member whose call has no outcome yet now counts as missed.

## Tests that changed

| Test | Change | Reason |
|---|---|---|
| `sim.TestPeersThatMayLieIgnoreRacksAndKeepTheirRegionWhole` | Its reference night has the same rack labels | Labels now add two rings. `TestAPeerWhoseRackLiesIsNoWorseOff` covers those |
| `sim.TestHostileFollowersCostLittleTime` | It tries up to four seeds | Seed 1 became quick by luck. Seven of eight still show the open issue |
| The uplink's tests in `flow` | They use `Steer` and `Pace`, and expect a limit under 0.9 of the rate in place of half | The old state machine is gone |
| `protocol.TestALiarCanDelegateOnlyAQuarterOfAShare` | The liar says that it is very late | A helper now refuses a member that is not |

Four of the first 3,000 uneven nights ran past the simulator's usual limit of 15 minutes. Each had a link of
0.5 to 1.5 kB/s, and finished in 1.2 to 2.4 floors. The limit of an uneven night now adds two floors.
After that, 1,800 new uneven nights and 2,000 ordinary ones kept every promise.

## The second pass

### Where the time went

For each draw we recorded every link's use twice a second, and in the simulator when each piece was read, reached a fast node, and reached the
worst node. Plain fleets lost about a second to starting up. The last nodes of the others were waiting, for these reasons.

| Cause | Evidence | Change |
|---|---|---|
| First copies had no priority on a thin uplink | Draw 111: a carrier got 1 of 20 Mbit/s, like each other link. Pieces read at 0.6 s reached it at 14.9 s. The pacer booked turns in order of arrival | The pacer keeps a queue, and chooses at each turn. A link yields only if all its pieces do |
| A region's few fast nodes carried all its traffic | Draw 5008: the only carrier's downlink was full of imports, while its slow neighbours' uplinks were 70% idle | Carriers may be in any region, and a fast node with under four near equals asks far links for all that no near one offers |
| Queues went unseen | Draw 5071: a queue of a second read as 0, since a far link made behind it took it for distance | Only near links count |
| The middle generation starved | Draw 5098: it was served last, and could never catch up | A slower node waits only until it is as late as the latest |
| Honest neighbours were muted at the start | A link that the rings replaced counted as a strike | Only a link that had stalled does |
| Even fleets looked uneven | Bursts and waits for a processor read as speeds and queues, and exporters herded to one importer | Longer samples, queues less twice the ticks' lateness, and a move only to an importer twice as fast, in a small site |

### What each change gained

These are geometric means of simulated draws. Differences under 0.015 are noise, and more so on the 40 draws with regions.

| Change | Before | After |
|---|--:|--:|
| The pacer's queue, draws 100 to 179 | 1.211 | 1.192 |
| Asking far links, draws with regions | 1.365 | 1.305 |
| Far carriers, likewise | 1.378 | 1.365 |
| No strike for a replaced link, draws 5000 to 5079 | 1.234 | 1.223 |
| Serving by lateness, likewise | 1.217 | 1.214 |
| All, draws 100 to 179 | 1.224 | 1.183 |
| All, draws with regions | 1.356 | 1.243 |

On the draws with regions, the copies that enter each region from others rose from 1.03 to 1.24.

These gained nothing, and were dropped: priority for first copies at the receiver; windows that the sender advertises (0.017 with six times the
congestion window); a slow start for all windows; keeping a node's "full" mark for longer; taking a node that is not full to be as fast as the
fastest (0.02 worse); more links for late nodes; pacing every uplink (0.05 worse); and asking far links for what near ones offer too.
Regressing on random settings of up to 40 switches at once found only the largest effects, since a few stuck draws make most of the variance. Reading their traces found more.

### Twenty new draws

Seeds 8100 to 8119 ran once each, to the end, ten at a time on 32 cores. The virtual processors waited for their host for 15% of the processor time
with this design, 29% with a45b5564 and 5% with libtorrent. Every copy was exact. libtorrent had its hashes for free, and every node could read the vault.

| Worst node over the bound | Median | Ninth decile | Worst | Within 1.25 | Copies read |
|---|--:|--:|--:|--:|--:|
| The goal | 1.20 | 1.5 | 2.0 | 20 | 1.25 |
| This design | **1.245** | 1.41 | 1.53 | 11 | 1.00 to 1.24 |
| a45b5564 | 1.62 | 2.41 | 2.56 | 2 | 1.00 to 1.23 |
| libtorrent | 1.53 | 2.31 | 2.55 | 6 | 1.44 to 19.2 |

In the order of the seeds, this design took 1.21, 1.28, 1.52, 1.07, 1.41, 1.53, 1.11, 1.20, 1.24, 1.25, 1.10, 1.26, 1.14, 1.14, 1.29, 1.27, 1.31, 1.26, 1.20 and 1.23.
**The median misses its goal.** a45b5564 was ahead only on 8112, by 0.01, and libtorrent on five draws, by up to 0.10.

Three fleets of eight, with links of 0.9 to 5.5 Gbit/s and a floor of 5 s, took 1.10, 1.17 and **1.48**, where a45b5564 took 1.42, 1.17 and 1.31.
Each is one run, stopped when the faster nodes were done. The third has capped connections, and its loss was not traced.

With 1,000 simulated nodes, most of them followers, the three generations took 1.63, 1.19 and 1.12 floors at the median, and 2.58 at worst. With all word
of speeds ignored they took 1.89, 1.21, 1.13 and 3.08. **With 10,000 nodes neither run reached 40 simulated seconds** in 37 minutes on shared cores.

### A night that never finished

Uneven night 7301208 has a link of 179 bytes a second. While the backstop had closed that peer's swarm, the swarm kept dialling, and the callees'
greetings filled the link for ever. The core now refuses those dials. The night then ends in 4.7 floors, which is still past its drawn limit,
because the answers to abandoned visits queue on the link.

### The special cases, each alone

| File | Without it | Verdict |
|---|---|---|
| `abreast.go` | Four peers at 25 Gbit/s took 3.78 to 3.93 s, against 3.33 to 3.46 | It stays |
| `warm.go` | A dozen peers at 1.5 Gbit/s took 8.6 s either way, but their disks were not the limit | It stays until it is measured on a slow disk |
| `takers.go` | Uneven draws gained 0.013 in one screening, and nothing in two other trials | It stays, as the only defence against leeches |
| `haste.go` | Not measured | It stays |
| `place.Map.Sparse` | Six members and 90 followers took 1.64 to 1.80 floors, against 1.29 | It stays, and has its planted bug again |

The pacer's test was rewritten for its new interface, with twenty links that yield in place of one. Its bound on every wait became a bound on the next
turn, and a check that no link waits once the limit is lifted.

## What is left

1. Where uplinks are the bound, fast nodes get 70 to 80% of their downlinks, a thin uplink is held to 85%, and finding it takes a second. Such draws take 1.25 to 1.5.
2. A lone fast node that needs every other uplink from the first moment takes 1.3 to 1.5. It learns its own speed only from what it is given.
3. Starting up costs about a second of these 8 s floors, so plain fleets take 1.13 in the simulator.
4. Fast followers add no links for speed.
5. The simulator needs 90 s for the first 40 s of 1,000 nodes that queue, and has no single hot spot.

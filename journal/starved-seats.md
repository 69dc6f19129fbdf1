# Seats on starved processors

**The problem.** [10,000 real processes](ten-thousand-processes.md) read 1.64 to 2.26 copies, where the goal with failures is 1.5.
`JOIN=64 SIZE=2MB bench/crowd.sh` with 550 nodes, on four cores that other work also used, read 1.95. A trial build logged each read and each change of seat.

Of 675 repeated reads, 214 were by rivals for one seat in its first term. A holder [waited for a rival](islands.md) only once it had seen one come late, which is too late for the first.
Nearly all the rest were by later holders. About 19 holders had been killed or paused, but seats reached their eighth term. Any one node can unseat a holder, so the worst informed node decides.

| Change | 150 simulated nodes that wait 400 ms for each turn: copies read, two seeds |
|---|--:|
| None | 1.74, 1.84 |
| A holder waits eight of its own round trips, up to a quarter of `--patience` | 1.36, 1.40 |
| The same, up to half. **Kept** | 1.21, 1.29 |
| Alone: a node to which most seats are silent is slower to take one. **Kept** | 1.77, 1.73 |
| Alone: zones balance their seats only after the same wait. **Kept** | 1.74, 1.84 |
| Alone: each holder starts at a random place in its share. Dropped | 1.89, 1.92 |

The two that gained nothing there were kept for what real processes showed. With the wait alone, 550 of them read 1.19 copies, and took seats from earlier holders about 280 times.
With all three they read 1.15, and did so about 70 times. On the final code 2,000 read 1.19. Each figure is one run.

10,000 on fifteen machines then read 1.26 copies in 74 s, for 1.72 in 59 s. **With a region cut off for 15 s they still read 1.60 to 1.69.** We did not trace that. Each side of a partition may fill the seats.

**Costs.** Starved fleets begin to read up to 4 s later. When most holders die at once, their seats are filled after two patiences, not one.
Three patiences were tried first, and failed `TestFollowersTakeTheSeatsOfMembersThatDie`. On simulated nights of 90 nodes with processors to spare, three quiet ones took 1.19 to 1.20 floors for 1.16 to 1.21, and three with churn 1.24 to 1.51 for 1.27 to 1.45.

## One member in each zone

This is still slow. Among 135 simulated nodes in nine zones, nine members take 1.56 to 1.59 floors, and eighteen take 1.22 to 1.24.
A lone member must upload 1.22 copies: a third to each zone of its region, and its own ninth to two other regions. Its uplink is shared by some 18 links, so its exports end last, and still have two hops to go.

| Trial | Floors |
|---|--:|
| Three importers in a zone, not four | 1.56, 1.62 |
| Two | 1.75, 1.72 |
| Its own zone always takes only what is dealt to it | 1.85, 1.67 |

None was kept. Followers would have to carry pieces between zones.

## The simulated fleets

`mete-lab sim --peers 64 --followers 9936 --night NIGHT --rule RULE --seed SEED`, at ebdbdceb, and the quiet night at 7eb526cb. Figures in brackets are for 936 followers.

| Night, rule, seed | Slowest, floors | Copies read | Most into a zone | Median follower's handshakes | Its control, kB | Its core, kB |
|---|--:|--:|--:|--:|--:|--:|
| `quiet`, `crash`, 453 | 1.20 (1.17) | 1.00 | 1.07 | 19 (19) | 52 (52) | 259 (255) |
| `churn`, `crash`, 452 | 1.49 (1.35) | 1.02 | 1.11 | 31 (31) | 65 (64) | 287 (284) |
| `hostile`, `seal`, 451 | 1.73 | 1.04 | 1.31 | 56 | 77 | 314 |

At 7eb526cb, 10,000 nights with `--followers 12` from seed 945000000 kept every promise, as did 10,000 with `--seats --followers 12` from 946000000.

# Even fleets that looked uneven

## The problem

The rules for [uneven fleets](speeds-and-deadlines.md) were meant to do nothing where all links are alike. But `thousand` took 190 s where a45b5564 took 125 to 140, read 1.16 copies
and sent 42 between regions. [A profile had been flat](paying-twice.md#large-even-fleets-beside-a45b5564), and the simulator showed no loss.

## Method

A build counted every event, effect and message of the core, and logged the state of each rule every 2 s. The same counters went into a45b5564. Both ran with 100 to 200 peers on five
cores, which are as crowded as 1,000 peers on 32, and then at full size. Profiles were compared function by function, with callees included.

The counts showed what the profiles could not. In an even fleet of 150, a third of the peers took their uplinks for narrow, half sent five heartbeats a second on every link,
and each exported 144 pieces where it had read 33. The simulator has no beat, and its even nights have no shortage of processors, so none of that happened there.

## The causes

| Cause | Evidence | Change |
|---|---|---|
| In an even fleet every uplink is needed in full, so many have a queue. That alone marked one as narrow, and the pace that followed kept its rate low for 15 s | 33% of 150 peers were narrow, at rates within a tenth of their downlinks | Some downlink must be clearly faster, and the queue must last for half of the rate's sample. An uplink that is only a little slower is tried again sooner |
| A member took its neighbours' queues for its own, narrowed its windows, and then measured the rate that those allowed | One peer stayed at 210 of 460 kB/s, while it sent at 470 | A downlink is not full while the uplink carries a quarter more |
| A heartbeat said that all of a member's fresh offers were for carriers. Its imports are fresh too, so eight neighbours exported each again | 144 exports for 33 reads | The offer itself says so |
| A member used carriers although its reads were a thousandth of the job | | It does so only if one copy of them takes a sixty-fourth of the job, or long pieces wait for its disk |
| A starved start read as a difference in speed. Pacing then made more wake-ups and packets, which kept the machine starved | At full size 40% of the peers paced for 30 s, and the runtime's monitor took 11% of the time in place of 4% | A long job remembers late ticks for longer, and waits a sixteenth of the time to its deadline before it moves reads or adds links |
| Links that were added for a trailing member stayed for good, and went to whoever had had a burst | 14.1 links a peer, and 36 at one. The worst peer received 1.15 copies | They end with the need, and a member that waits for its processor adds none |
| A plain offer that was queued first took back a fresh one. So did any plain offer after a piece was entrusted, and a piece that came back to its reader was dropped | One to five pieces stayed in their region until the end, which cost 3 s. a45b5564 has the first of these too | All three are mended |
| The record of facts named a file for each piece, and its compaction was quadratic | 11% of a45b5564's processor time, most of it just before `done` | See [facts](facts.md) |
| Finding each piece's first reader | 25 ms for 1,000 members | An index of the ring makes it 15 ms |

Only the first, third and fourth changes were measured apart from the rest, at full size. These runs had the counters built in, and each column is one run.

| `thousand` | a45b5564 | Those three | All |
|---|--:|--:|--:|
| Seconds | 101.9 | 119.7 | 101.7 |
| Copies read; between regions | 1.00; 7.4 | 1.00; 9.8 | 1.00; 7.5 |
| Core-seconds per GB | 64 | 89 | 68 |
| The worst peer's MiB | 33 | 52 | 44 |
| Links a peer | 12.1 | 14.1 | 12.0 |
| Heartbeats; offers; requests sent by a peer | 1,100; 6,054; 7,288 | 2,883; 8,582; 7,773 | 1,114; 5,913; 7,360 |
| System calls that read; that write | 31,900; 26,300 | 34,400; 29,800 | 31,700; 26,500 |
| Allocations; their MB | 567,000; 61 | 719,000; 83 | 643,000; 72 |

Memory had been written and freed before these runs, which is why a45b5564 is faster here than in the earlier entry.

## Where the time goes in `thousand`

The floor is 83.6 s, which is one copy with its packet headers at 4 Mbit/s. The median peer is done at 1.20 floors and the last at 1.22, so there is no tail to speak of.

| Phase, by a peer's own clock | A peer's downlink is in use for | What it waits for |
|---|--:|---|
| Before its core starts, and after its last piece | About 7 s in all | A processor. 1,000 processes start on 32 cores, and all check their copies at once |
| 0 to 8 s | 35 to 70% | A processor. Its ticks are 100 to 190 ms late |
| 8 to 30 s | 70 to 88% | The same, less and less |
| 30 s to the end | 89 to 90%, with 4% more for headers | Its link. Offers, heartbeats and TLS take most of the rest |

The machine is 90% busy over the whole run. Of a peer's time, writing pieces takes 22%, the kernel's work on packets and timers about a quarter, and the core 22%.

## What failed

These are geometric means of simulated draws 100 to 179, for which the scheduler began at 1.187. Differences under 0.01 are noise.

| Trial | Draws | Outcome |
|---|--:|---|
| Never serving faster neighbours first | 1.205 | That rule stays |
| The same, with priority for first copies | 1.199 | |
| Speeds differ only from a ratio of 1.9, not 1.4 | 1.201 | |
| Quick heartbeats only to slow neighbours, and fewer added links | 1.198 | |
| Judging a downlink by the uplink's best rate, not its present one | 1.194 | A link that slowed in mid-sync then cost 1.34 floors, against 1.15 |
| As kept | 1.183 | |

## Followers that lack different pieces

`slow-member-of-six` took 1.39 to 1.58 floors on four seeds. One healthy member had to feed its whole region and export its reads. Its own followers lacked its imports, and the other regions
lacked its reads. All three regions were therefore equally late, and [no zone led](followers-abroad.md). Now a follower that runs dry, and whose downlink has room, also fetches from a
zone that has a sixteenth of the pieces that no follower nearby has. These are means of ten simulated seeds, and of five for the last column.

| | One slow member of six | An underfed zone | Even zones: copies into a zone |
|---|--:|--:|--:|
| Only a lead counts | 1.36 | 1.57 | 1.05 |
| A follower that trails for want of links calls again after a second, not ten | 1.36 | 1.54 | |
| Other pieces count too | 1.25 | 1.43 | 1.19 |
| The same, if two fifths of the links are dry | 1.34 | 1.46 | 1.15 |
| **The same, if the downlink has a fifth to spare** | 1.27 | 1.42 | 1.08 |

## Two tests that lay at their limits

In the simulator's `busy` night the fleet read 1.05 copies on average over twelve seeds, where a test allows 1.06. Delegation had no part in that. Pieces came in bursts, so the end
of the job seemed near, and silent members were suspected in haste. That haste now needs word to cross the fleet within a patience, and the mean is 1.02.

After a forgery, a needless last pass sometimes took a member over a test's bound, as it does with a45b5564 on one seed in twenty. The member that found the forgery had yet to sign.
Waiting 2 s for such members in every pass cost a fifth more time. They are now waited for once half the credit is spent, which cost at most 1 s on twenty seeds.

## A planted bug that the new rule hid

Once nodes fetched from other zones whatever their own lacked, "a lone member feeds its zone alone" no longer passed the limit of 1.5 floors in `TestAFewMembersFeedManyFollowers`.
It still costs time. With one member and 30 followers in each of three zones, seeds 1 and 2 take 1.11 and 1.12 floors, and 1.25 and 1.28 with the bug. That fleet is now a further row, with a limit of 1.2.
With six zones of one member each, the bug is slightly faster: 1.24 and 1.27 floors against 1.33 and 1.31.

## Where it stands

| On 32 cores | a45b5564 | Now |
|---|---|---|
| `slow-looks-dead`, at e43d518c: floors; copies read; core-seconds per GB; MiB | 1.16; 1.07; 54; 35, on another day | 1.19; 1.07; **65; 44** |
| `zones`, shortly before that commit, both at once: seconds; core-seconds per GB; MiB | 67.8; 21.0; 23 | 68.0; 22.3; 23 |
| `line-rate`, shortly before it: seconds, in five runs | 3.12 to 3.55, median 3.32 | **3.39 to 4.53, median 3.73** |

`thousand` was run again at e43d518c, but the host withheld over a third of the processor time and the run was cut off. The figures above for it are from an earlier commit.
`line-rate` took 3.63 to 3.72 s before any change of this entry, and its loss was not traced.

Draws 9400 to 9419 ran once each at e43d518c, 5 s apart, with up to 31% of the processors withheld. They took 1.08, 1.25, 1.16, 1.16, 1.28, 1.25, 1.15, 1.21, 1.11, 1.10,
1.22, 1.12, **2.08**, 1.21, 1.22, 1.24, **1.51**, 1.25, 1.18 and 1.14. The median of 1.21 and the worst both miss their goals, and the two slow draws were not traced.

The seven scenarios for uneven fleets have no run on quiet cores at that commit. On crowded ones:

| Scenario | Shortly before, on 32 cores that were 50 to 95% busy | At e43d518c, on five cores that were often full |
|---|---|---|
| `hundred-newcomers`, less 2 s | 1.15 to 1.23; held 3 of 3 | 1.99 to 3.06; 0 of 3 |
| `far-from-the-vault` | 1.27 to 1.31; 3 of 3 | 2.65 to 3.20; 0 of 3 |
| `thin-link-between-regions` | Run without its flag by mistake | 1.12 to 1.25; 3 of 3 |
| `slow-member-of-six` | 1.43 to 1.49; 0 of 3 | 1.54 to 3.69; 0 of 3 |
| `slow-disk-member` | 1.31 to 1.46; 0 of 3 | 1.53 to 2.19; 0 of 3 |
| `vault-brown-out` | 1.94 to 2.03; 1 of 3 | 1.91 to 2.32; 1 of 3 |
| `vault-long-tail` | 1.91 to 2.18; 0 of 3 | 1.13 to 1.54; 2 of 3 |

So the simulator's gain on `slow-member-of-six` has not been shown on real processes.

Of 9,590 new uneven nights from seed 9100000, **two ran past their time limit** with a peer unfinished: 9101081 and 9107780. Both do so without these changes too. Neither was traced.

What stands in the way of less processor time and memory is mostly the record of facts. Writing it takes about 4% of a peer's time in `thousand`. Its compaction comes before `done`,
because it also marks the facts final, and memory rises from 25 to 44 MiB after the last piece, where with a45b5564 it rises from 23 to 33.

## Two nights that ran out of time

Uneven seeds 9101081 and 9107780 passed their limits with one honest peer unfinished. Those peers' links had slowed to 329 and 270 bytes a second. With ten times the limit both nights keep every promise,
and end after 127 and 45 minutes, where the links allow about 13. So they are slow and not stuck, like seed 7301208. Where the time goes was not traced, and both still miss their drawn limits.

## The losses against a45b5564, looked at again

These ran on 32 quiet cores. `thousand` ran once for each build, and e4c7020e ran first, when the machine's memory was cold.

| | a45b5564 | e4c7020e | 454b74cf | 7c9d9b51 |
|---|--:|--:|--:|--:|
| `thousand`: seconds; core-seconds per GB; MiB | 102; 64; 33, from above | 115; 81; 44 | | 99; 62; 40 |
| `line-rate`: the median and range of nine runs, in seconds | 3.26, 3.14 to 3.42 | 3.29, 3.22 to 3.52 | 3.47, 3.29 to 3.70 | 3.43, 3.39 to 3.58 |
| Draws 9401, 9402, 9405 and 9434 with a floor of 5 s: floors | | 1.73, 1.21, 1.27, 1.10 | | 1.45, 1.17, 1.35, 1.09 |

The bills were the same to within 0.01 copies.

**Processor time and memory.** Sixteen peers with 20,000 pieces of 2 kB show the loss of `thousand` on four cores. They used 49.3 core-seconds per GB against 42.0 for a45b5564, and 40 MiB against 33. Three faults were mended together, which gave 45.7 against 40.3, and 39 MiB.

| Fault | Its part of the profile |
|---|--:|
| Each write to the log of facts listed a folder, to find a path that only the first write needs | 2.3% of the time |
| Each hash of a read allocated a whole BLAKE3 hasher | 0.5% of the time, and 27 of 160 MB allocated |
| Compaction grew a large file's list of facts by doubling and copied it twice, and the log made a new buffer for each write | About 10 of the 50 MB that are allocated after the last piece |

What is left is spread thin. The facts take 3% of the time, and the swarm and the store each 1.5% more than they did. Memory still peaks after the last piece, when compaction holds all of a file's facts at once, and the read-back its lists of pieces.

**`line-rate` is 4 to 6% slower, and we have not found why.** The two profiles agree function by function, and processor time differs by 3% at most. About half of the loss is in the first 0.6 s, when the links ramp up more slowly.
The read-back makes a first trial then, but to put it off until a quarter had come changed nothing (3.39 to 3.46 s), and nor did switching off the limit on the intake (3.39 to 3.45 s).
Jobs of 100 MB take the same time with e4c7020e and later builds, so it is no fixed delay. The builds did not take turns on one set of disks, so the set-up may account for part of the difference.

**Draw 9412 is slow for a reason of its own.** It took 1.51 and 2.13 floors on idle cores, 2.28 on busy ones, and 1.79 with e4c7020e. Of its 55 members 19 are ten times as fast as the rest.
In the run that we read, 18 of those were done after 12 s. The other held 19% after 10 s, which is the pace of the slow members, and 72% after 15 s. It seems to have had only slow neighbours until then. That was not mended.
Draw 9416 was not run again. It has five members, and would take 2 floors if they read equal shares, so its time depends on how soon the slow ones hand their reads on.

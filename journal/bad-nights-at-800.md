# What 300 liars cost 800 peers

2027-01-05. **Decision:** whatever a liar can make a peer do is paced by what honest peers are doing: claims, handshakes,
visits and wasted bytes alike. This stands. It follows [bad-nights](bad-nights.md), which left `attack-800` at over nine floors.

Figures are floors. Simulated ones have the proportions of that scenario at a smaller size: twelve pieces of 2 kB for each
peer, and downlinks as narrow as uplinks. The standard simulated night has neither, which is why it had shown 1.9.

## The problem

We counted each kind of message as a share of the link, five seconds at a time. Under `all` there were five causes, and none was the one
that we had suspected, that a peer judges the pace by its own best.

| Cause | How it showed | Mend |
|---|---|---|
| Liars' claims | 70% of every link for 15 s at 160 peers. The quota lets one key sign 3,700 claims at 800, where an honest peer signs 13 | A signer with over twice the claims of an honest one waits, and a batch is bounded by the job |
| Visitors | 15 to 27% of each uplink, for an intended eighth: the peak that it was taken from counts bursts | A thirty-second while the swarm is busy, and more as it slackens |
| Handshakes | Eight cores had no idle time at 104 peers, since a squatter that is turned away calls again at once | Each member has its own pace at the door, by its signed first packet. Then the cores were two thirds idle |
| Claims that only some believed | The last tenth took 35 s, and half of what came was refused | See below |
| Looking for rival versions | 23% of a peer's processor time, as junk makes every piece contested, and each link went over them all | Once for all links |

**The fourth was the surprise.** A peer that reads a piece sees who signed junk for it, and exposes them, but has no evidence to pass on.
So each peer had exposed about nine liars of 37, and each another nine. It refused the true bytes that only their claims backed, while
the rest of the fleet saw no reason to read those again. Now a claim counts until its signer is convicted, or the checksum has failed.

| `all`, checksum rule, one seed each | Before | After |
|---|--:|--:|
| Pacing signers alone, 120 peers | 1.82, at 160 | 1.74 |
| With bounded batches, and less for visitors and idle takers | 1.74 | 1.40 |
| Going by exposed signers' claims, 100 peers, of which ten are besieged | 2.12 | 1.84 |

Pacing alone did little, because the first batch could hold 512 claims. And on real processes the first three mends made this
night no better (200 peers: 2.39 before, 2.46 and 2.79 after). The flood had led to early convictions, which hid the fourth cause.

## Other attacks

| Attack | Cause | Mend | Before | After |
|---|---|---|--:|--:|
| `pad`, 104 real processes | Two recipes fail before each piece, and nothing counted that | Wasted bytes earn a strike | 2.22 | 1.17 |
| `wrong-bytes`, 48 simulated | After each strike the liar got a full window again | One piece at a time, and one more for each that is sound | 1.92 | 1.47 |
| `squat`, 48 simulated | In a region of 16, rings stayed on liars that gave nothing, and one peer had a fifth of its link | Such a link is kept, and another added | 1.82 | 1.18 |
| `bloat`, 72 simulated, three seeds | Junk used up a piece's turns, and hid the claim of whoever read in a liar's place | Eight readers are believed in the second half | 1.93 | 1.50 |
| `equivocate`, the same | Two batches under one number never meet, since neighbours compare only counts | A neighbour that sends a root unheard of is asked for its batch | 2.19 | 1.57 |
| `leech`, the same, sealed | What liars import stayed abroad until a peer starved | It is fetched when four seconds' supply is left | 1.72 | 1.55 |

The last gained 0.05 to 0.17 on five attacks of six, for up to a quarter more bytes between regions, and changed nothing on a quiet night.
To test the price of believing eight readers we wrote `jump-the-queue`, which forges at those ranks: 1.55 before and 1.58 after.
Not counting suspects' claims as turns was tried first, and gave `bloat` 2.17.

The new attack `miser` gives one piece for every two dozen that it takes, and so cannot be told from a thin uplink. It took 1.72 and 1.86 with real processes.

## Where it stands

At e0eaf79, one run each, on machines of eight cores with disks in memory. **Among 104 real processes,** 63 attacks under three rules all ended with 65 exact copies,
within 45 MiB and 1.08 copies on disk. Four of the 189 took over two floors.

| Rule | Median run | Over two floors |
|---|--:|---|
| seal | 1.40 | `trickle` 2.03 |
| checksum | 1.27 | `all` 2.43, `never-open` 2.04, `bury` 2.03 |
| quorum | 1.42 | none; `mask-waves` 1.98 |

The checksum's `all` took 1.58 earlier that day, before [passes](passes.md).

**Among 800,** with `attack-800-slow.json --slow 2`, the floor is 192 s and the processors were 65 to 91% busy. Every run that ended had 500 exact copies, within 44 MiB and 15 MB of disk for 12 of data.

| Attack | Seal | Checksum |
|---|--:|--:|
| `lull`, `squat`, `trickle` | 1.29, 1.47, 1.48 | 1.37, 1.59, 1.52 |
| `aim`, `equivocate`, `miser` | 1.38, 1.38, 1.80 | 1.93, 1.90, 1.95 |
| `bloat`, `mixed` | 1.48, 1.45 | **2.30, 2.13** |
| `all`, `bury`, `never-open` | 1.93, 1.41, 1.41 | **stopped at 2.9,** with 88, 0 and 495 done |

Those three ran again with `--slow 3`, a floor of 288 s, and so did the quorum rule, on the code of 50db65a but for a change to `wrong-bytes`.
The processors were 62 to 92% busy. All that ended had 500 exact copies, within 61 MiB.

| Rule | Within two floors | Over | Not seen to end |
|---|---|---|---|
| checksum | | `bury` 2.16, `never-open` 3.13 | `all`: 492 done at 5.2, and none more for minutes |
| quorum | `aim` 1.53, `lull` 1.56, `trickle` 1.60, `equivocate` 1.62, `silent` 1.73, `miser` 1.79, `squat` 1.87 | `never-open` 2.13, `mixed` 2.59, `bury` 2.93, `all` 4.11 | `bloat`: 34% held at 3.4, after five minutes at 22% |

**Neither of the two that did not end has been traced, and either may be a stall.** Their logs were not kept. Under `all` the lab turns away millions of dials for want
of open files, which may keep visits from their hosts. Under `bloat` we would look first at the pace of claims, which a starving peer doubles for liars too.

On 32 cores at the file's own rates, with a floor of 96 s, `all` did end, at 50db65a: in **2.50** floors under the checksum rule and **2.49** under the quorum rule, for 5.9 and 132 shares.
That is not the scenario that took nine: its links are a quarter as fast, and it has 12 MB for 20. `attack-800.json` itself has not been run to its end since. The other 52 attacks were not run at 800.

The simulator then played 101,988 nights as shipped, and 10,188 each with no fast path and a hostile one. Five failed. One was the checker's, which worked out the credit for one piece too many.
In four, a starved peer did nothing but turn away liars that called again at once, since the simulator had no door. We gave it the door's pace, and a reviewer saw
that the real door was kinder to a liar that leaves its knock out. Now such a member is paced after the handshake. With that, all those nights keep every promise.
The simulator still charges nothing for the handshakes themselves, of which anyone can have 50 a second.

## What failed

- **Pacing claims made latecomers read.** A peer waited for the fleet's claims only while it had asked for some, and the pace left gaps. A test of waking peers caught it.
- **Shunning in small regions,** as large ones do, raised the reads of two sound simulated nights by 1 and 4%, past their tests' limits.
  Only a neighbour that has given next to nothing all night is looked past now.
- **Suspecting withholders on a few missing pieces,** once the links are dry. On five attacks and three seeds it gained 0.1 at best, within the spread. Not kept.
- **Profiling on a shared machine.** Peers run at a low priority, so beside other work 800 of them only measure that work.

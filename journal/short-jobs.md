# Waits that shrink with the job

**Decision:** under the crash and seal rules, the waits for silent and withholding peers shrink in proportion to a job of under 40 s.
A guess that costs reads is mostly hastened only while the links are idle. [The design](short-jobs.md#the-rules-in-detail) has the rules.

## The problem

Twelve peers on fast links, with two liars and one frozen, took about two floors. A simulated job of 4.8 s showed why. The links had moved
all that honest peers had read after 4 s. They then stood idle until 8 s, and two more rounds of spare readers took 2 s each.

## What was tried

The figures are simulated, for that job: the slowest peer in floors, as the mean of four seeds. One peer freezes, and two attack.

| Design | `withhold` | `all` | What quiet nights read, copies |
|---|--:|--:|---|
| Fixed waits | 2.39 | 3.18 | 1.00 |
| Every wait shrinks with the job | 1.23 | 1.31 | **1.23** in three regions; **1.13** with 40 peers and tiny pieces |
| Dear guesses shrink only while the links are idle | 1.41 | 1.52 | 1.00; 1.02 |
| And the look for withholders always does, in a fleet of one site | 1.39 | 1.50 | |
| And an offer puts off a read for less time | 1.36 | 1.35 | 1.02 with tiny pieces |
| **And only a link that brings next to nothing is judged late sooner** | 1.43 | 1.34 | 1.00 |

The second row was our first design, and an existing test of the quiet bill caught it. Pieces from another region queue behind their exporter for much of
a job, however short the job is. So their readers looked like withholders. The last row costs a little under attack. Without it, the quiet night
with tiny pieces sent 4.2 copies between regions in place of 3.3, because a queue made near neighbours look unreliable.

Word of who is alive used to spread too slowly for any wait under 2 s. It now goes to every neighbour at each tick, but only in the last 3 s on
fast links, since before that a peer waits longer anyway. With one of six peers frozen in a job of half a second, the rest took 0.87 s, and 3.34 s with no haste.

**A wrong guess.** The first version turned the haste off if the patience was over its default. It worked in the simulator and did nothing on real
processes, because a node adds its start-up time to the patience. The excess is now added to each wait.

## With real processes

`scenarios/short-among-liars.json` is that night at 250 Mbit/s, with a floor of 6.4 s. On four cores of a busy machine the slowest undisturbed peer
took 2.16 floors at 3ef53098. On three new seeds it now took 1.10, 1.27 and 1.21, and the fleet read at most 1.04 copies.

**At 2.5 Gbit/s the goal of 1.5 floors is not shown.** The outside benchmark played twelve peers in one region, with 2 GB under a seal and β = 0.34. The vault
forged one chunk in 200 for two of them, and a third was frozen from 2 s to 15 s. Other tenants took 16 to 20% of the 32 cores, so by that benchmark's rule these times are void.

| Seed | 3ef53098, floors | d6c36691 |
|---|--:|--:|
| 21 | 2.01 | No result. The script allowed the pair 70 s, and probably cut it off |
| 22 | 1.94 | 1.55 |
| 23 | 2.05 | 1.49 |

On a machine that other work kept full, d6c36691 took 2.36, 2.52 and 2.69. With a tenth of the rate and data, one run took 1.29, against 1.84 with fixed waits.

## Left

- Twelve peers in three regions, 80 ms apart, still take 2.2 floors under `withhold` and 2.6 under `all`, against 3.0 and 4.2 with fixed waits. A region may be left with
  two honest members, which must fetch most of the data from afar.
- The checksum and quorum rules keep their fixed waits.

## The rules in detail

The usual waits suit a job of 40 s or more. Under the crash and seal rules they shrink in proportion
to a shorter job, to an eighth at most. None falls below a few measured round trips, and whatever
`--patience` has over its default is added. A peer estimates the job's length as the time so far
plus the rest at its best rate, so the waits grow back if it stalls.

| Wait | Usually | It shrinks if |
|---|--:|---|
| For a neighbour to answer, before its offers stop counting | 3 s | That link brings next to nothing |
| For a silent member, at least | 2 s | Links carry over 20 MB/s, and 32 MiB have come. In the last 3 s, heartbeats then go to every neighbour at each tick |
| For an offered piece, before reading it | 2 s | Members may lie |
| Between two looks for members whose pieces do not come | 4 s | Members may lie, and either all are in one site or the links are idle |
| Before more readers are presumed to have failed | 2 to 8 s | Peers may lie, and the links are idle |
| Before fetching from another site what nobody imported | 2 s | The same |

Links count as idle once they have brought under an eighth of their best rate for two ticks and two
round trips. While they are busy, a missing piece may only be queued.

# Fewer and shorter rounds after a mismatch

## The problem
On 184 real machines, the night with mixed liars and a checksum was not done at 2.1 times the floor. We blamed
[withholders](withholders.md), and the simulator agreed as long as its fleets were small. With 36 `mixed` liars of 96 and 48 pieces to a peer,
four seeds took **4.7, 1.2, 9.7 and 3.2** times the floor, and up to 10.5 shares. Everyone had every piece at about 1.2; the rest was rounds.

So we printed, round by round, the head of the order of each forged piece that was still held. One that outlasted six rounds began:
convicted, caught lying, convicted, convicted, convicted, liar, honest. The whole fleet read every piece again, five times over, while the one piece that
anyone could have pointed at was left alone. Known liars *counted towards* a piece's depth, on the argument that a forgery lasts only as deep as the liars at the head
of its order, so replacing them gains nothing. That is true of the worst case, and throws away all that has been learnt on any other night.

Each round also took 17 s, of which 5 were reading. It waited a whole patience on "disputes" that were junk claims, or were about pieces already settled.

## Options
Simulator, with a floor of 40 s and 140 ms between regions. 24 `mixed` liars of 64 on eight seeds, and 36 of 96 who spend themselves one round at a time
and sign nothing else, on two seeds. Worst time over the floor, and worst shares.

| Who counts without a credible claim | Mixed: time | Mixed: shares | One at a time: shares |
|---|---|---|---|
| Convicts, suspects and the refuted (`1e534b4`) | 1.23 to **2.29** | 1.8 to 4.4 | 4.8, 5.4 |
| Convicts and suspects; junk disputes are ignored from here on | 1.23 to 1.71 | 1.8 to 3.3 | 4.8, 5.4 |
| Only the first reader, if it is either | 1.23 to 1.69 | 1.8 to 3.6 | not run |
| Nobody (`78e47b2`) | 1.18 to 1.46 | 2.0 to 3.1 | **6.7, 7.7** |
| **Suspects that are not known liars** (`a498bd5`) | 1.23 to 1.54 | 2.0 to 3.0 | 5.3, 6.4 |

The last is in. A silent reader may yet sign a forgery, so replacing it does not shorten the longest run of liars, and only adds to the bill. A convict can sign nothing more, so
replacing it does. The price is a tenth to a fifth more reads against the one adversary that the old rule was made for. Its worst night at 800 peers, which cost 9.38 shares under the old rule, has not been
reproduced: the one seed that we tried reached only depth 4, and cost 5.16 before and 5.31 after.

A peer that has caught a liar out without being able to prove it knows something that the others don't. So it reads for the pieces that lean on that liar, but does not wait for them:
the rounds go by convictions alone. We thought that the gate could too, and a reviewer showed a starved peer reading twice its bound that way; it now counts those pieces (`27119b5`). Without this, one seed of the eight took 1.89 instead of 1.39. Ignoring junk disputes
made no difference to these eight on its own, and stays because the wait was plain in the longer runs.

## Three more things that the timelines showed (`d5a888f`)
- **A peer among takers.** One had 44% when the median had 93%. It can replace the neighbours that it dials, but not those that dial it, and it was never slow enough to count as starved.
  A peer that trails two neighbours by seconds, and has fewer givers than usual, now calls others of its region. That seed went from 1.49 to 1.28. Across the eight the median peer got a little slower, since the uplinks are all in use either way.
  This was later merged with its twin for [uneven links](uneven-links.md).
- **A boaster** that offers everything made a neighbour wait a patience to "catch up", by when the rest had read their parts, so it took itself for a latecomer and read nothing for 40 s.
  Now most of the neighbours that it chose itself must be far ahead.
- **Withholders** could not be found early under a checksum without suspecting honest peers, and we had not known why. Pieces are pulled in waves so that the hash keeps up, and beyond
  the front a peer sees all the pieces of nearby readers and none of the others'. It now counts only behind the front.

| 24 of 64, two seeds | Before these three | After |
|---|---|---|
| no liars | 1.06, 1.06; 0.69 shares | 1.05, 1.05; 0.69 shares |
| `withhold` | 1.87, 1.77 | 1.61, 1.62 |
| `leech`, for which the uplinks allow no better than 1.6 | 1.94, 1.97 | 1.77, 1.75 |
| `trickle` | 1.68, 1.86 | 1.59, 1.69 |

With all of it, seven of the eight mixed seeds took 1.25 to 1.32. The eighth took **1.95**: seven liars stood at the head of one order, none of them known, and that takes rounds.

On 203 real machines the night that began this took 1.88 times the floor, of which the last 0.5 was the last few pieces and a third round.

## Holdouts
To see where that 0.5 went we ran the night in the simulator, patched so that a 64-byte piece takes as long to send and hash as its part of 1 GB: 200 Mbit/s,
three regions 140 ms apart, 3 in 8 `mixed` liars, and 4 s to read a share. Only uplinks were limited. The patch is not in the repository.

The links had done their work by 45 to 47 s. What was left was a few dozen pieces in 6,400 whose readers were liars that nobody suspected: one signed nothing, or two signed and kept the bytes,
or a forger was contradicted only by another liar, who opened nothing. Most had been so since 20 s, but only a stall calls spare readers, and nobody stalls while the links are full.
The hash could not pass the first gap, and no round could begin before the last claim was in. Such pieces now get spare readers by their own age (`holdouts.go`).

Worst time over the floor, and worst shares. The first row has 27 seeds and the others 30, of 96 peers with 16 pieces to each.

| Option | Time: mean, worst | Shares: mean, worst |
|---|---|---|
| Before (`faf3975`) | 1.37, 2.18 | 2.21, 3.67 |
| Spare readers while holdouts are under 1 piece in 16, and the next round begins without the last claims, after half a patience | 1.24, 1.71 | 2.21, 3.91 |
| Spare readers under 1 in 16, and the repair of disputes below | 1.24, 1.60 | 2.18, 3.55 |
| The same under 1 in 8 | 1.24, 1.66 | 2.32, 3.67 |
| The same, with fewer spare readers the more holdouts there are | 1.23, 1.57 | 2.16, 3.63 |
| **The same, with the repair of disputes that is in** | 1.28, 1.85 | 2.29, 3.95 |
| And known liars start no dispute over a provisional piece | 1.24, 1.62 | 2.18, 3.79 |

The fixed limit looked as good until we tried 1,000 peers, where at 25 s it had done next to nothing: about as many pieces were short of claims as before. We take it that they were over the limit, since
few peers of so many catch a given liar out. At 300 peers with 3 pieces each, the median peer was short of 15 pieces at 25 s before, of 13 with the limit, and of none without.

At 200 peers with 32 pieces each, eleven seeds took 1.25 to 1.55 before, and a twelfth **2.92**. With the fixed limit they took 1.15 to 1.30, and that one **2.30**. Four were run with the sliding one,
and took 1.24, 1.25, 1.30 and 1.36, against 1.38, 1.35, 1.55 and 1.53. At 30 peers the fixed limit gained little (mean 1.27 to 1.23 on 18 seeds); the slow nights there are slow to reach 99%.

**At 1,000 peers there is no time for the new code.** A night takes half an hour of a processor and 16 GB, and we ran out of time. Before, with 8 pieces to a peer, one seed took 1.41; another was stopped at 1.6, with a forgery held and the third round not begun.

**What is still slow** is a forgery under a long run of liars, since each round reads the whole file. The slow seed above has at least eight at the head of one order. With all 36 of 96 playing `one-at-a-time`, five seeds took
1.56 to 2.47 before, and 1.58 to 2.32 with the second row's code. So such liars can still hold a night over twice the floor.

We had guessed that rounds should overlap, or wait less for disputes. On 14 seeds of 64 peers with `mixed,collude`, the mean was 1.37 before, and 1.27 with holdouts whether the wait was a patience,
a quarter of one, or three eighths with overlapping rounds. The timelines at 200 peers do show some peers sitting out the whole patience, and a quarter gained 0.11 on one of five slow seeds and nothing on the other four. Neither is in.

**A victim that never finished.** In one of these nights a single peer still held a forgery at 200 s, when all others had been done since 45 s. It knew the true root and had honest neighbours. But the dispute
never got past its first try, among 1,500 others over junk claims that its long stall had let in. A try was not counted when a signer was next door, or when no call could be made, and the count chose the rival.
The third to fifth rows had a repair of their own for it. The same fault was found meanwhile with thin downlinks, and that repair is the one that is in,
with two additions: a try counts even when a signer is next door, and a neighbour that has finished is asked at once.
That victim is the worst of the row in bold. The last row would cure it, but leaves `TestJunkDisputesWaitBehindTheOneThatMatters` too few disputes to show anything, so it waits for a test as strict.

With real processes on 12 cores of a busy machine, `checksum-quiet`, `checksum-needles` and `checksum-collusion` held, at 1.17, 1.32 and 1.21. An earlier build, on a busier one, fell short on the first (1.43),
though none of this runs before a lie is proved. `TestFleetChangesBetweenNights` failed in one run of nine, when a newcomer read 146 chunks. That night is under the quorum rule, which this does not touch; the cause is not known.

## Not tried
Orders for the later rounds that are drawn only after the first claims are in. Liars could then not pick the piece with the longest run. But it needs a source of chance that they cannot see early, and the fleet has none.

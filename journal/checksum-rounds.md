# Fewer and shorter rounds after a mismatch

Under the checksum rule, one reader's claim is enough until the file's hash fails. The fleet then goes a *round* deeper: each piece gets one more reader,
until an honest one contradicts each forger.

## The problem
On 184 real machines, the night with mixed liars and a checksum was not done at 2.1 times the floor. We blamed
[withholders](withholders.md), and the simulator agreed as long as its fleets were small. With 36 `mixed` liars of 96 and 48 pieces to a peer,
four seeds took **4.7, 1.2, 9.7 and 3.2** times the floor, and up to 10.5 shares. Everyone had every piece at about 1.2; the rest was rounds.

So we printed, round by round, the first readers of each forged piece that was still held. For one that outlasted six rounds they were:
convicted, caught lying, convicted, convicted, convicted, liar, honest. The whole fleet read every piece again, five times over, while the one piece that
anyone could have pointed at was left alone.

That was because known liars *counted towards* a piece's depth. The argument had been that a forgery lasts as many rounds as there are liars at the head
of its order, so replacing them gains nothing. That is true of the worst case, but on any other night it throws away all that has been learnt about who lies.

Each round also took 17 s, of which 5 were reading. It waited a whole patience for disputes that were over junk claims, or over pieces already settled.

## Options
The question is which readers may count towards the depth without a believable claim. We tried each answer in the simulator, with a floor of 40 s and 140 ms between regions, on two kinds of night:

- *Mixed:* 24 `mixed` liars of 64, on eight seeds.
- *One at a time:* 36 liars of 96, who give up as few of their number as they can in each round and sign nothing else, on two seeds.

Times are the worst peer's over the floor, and shares the worst peer's reads.

| Who counts without a credible claim | Mixed: time | Mixed: shares | One at a time: shares |
|---|---|---|---|
| Convicts, suspects and the refuted (`1e534b4`) | 1.23 to **2.29** | 1.8 to 4.4 | 4.8, 5.4 |
| Convicts and suspects; junk disputes are ignored from here on | 1.23 to 1.71 | 1.8 to 3.3 | 4.8, 5.4 |
| Only the first reader, if it is either | 1.23 to 1.69 | 1.8 to 3.6 | not run |
| Nobody (`78e47b2`) | 1.18 to 1.46 | 2.0 to 3.1 | **6.7, 7.7** |
| **Suspects that are not known liars** (`a498bd5`) | 1.23 to 1.54 | 2.0 to 3.0 | 5.3, 6.4 |

The last is in. A silent reader may yet sign a forgery, so replacing it does not shorten the longest run of liars, and only adds to the bill. A convict can sign nothing more, so
replacing it does. The price is a tenth to a fifth more reads against liars that come one at a time, for whom the old rule was made. Their worst night at 800 peers, which cost 9.38 shares under the old rule, has not been
reproduced: the one seed that we tried reached only depth 4, and cost 5.16 before and 5.31 after.

A peer that has caught a liar out without being able to prove it knows something that the others don't. So it reads for the pieces that lean on that liar, but does not wait for them,
and rounds go by convictions alone. Without this, one seed of the eight took 1.89 instead of 1.39. We thought that the gate could go by convictions alone too, but a reviewer showed
a starved peer reading twice its bound that way. The gate now counts those pieces as lacking (`27119b5`).

Ignoring junk disputes made no difference to these eight seeds on its own. It stays because the wait was plain in the longer runs.

## Three more things that the timelines showed (`d5a888f`)
- **A peer whose neighbours only took.** It held 44% of the data when the median had 93%. It can replace the neighbours that it dials, but not those that dial it, and it was never slow enough to count as starved.
  A peer that trails two neighbours by seconds, and has fewer givers than usual, now calls others of its region. That seed went from 1.49 to 1.28. Across the eight the median peer got a little slower, since the uplinks are all in use either way.
  This was later merged with a similar change for [uneven links](uneven-links.md).
- **A liar that offered everything** made a neighbour think itself behind, and wait a patience to catch up. By then the rest had read their parts, so the neighbour took itself for a latecomer and read nothing for 40 s.
  Now a peer waits only if most of the neighbours that it chose itself are far ahead.
- **Withholders** could not be found early under a checksum without suspecting honest peers, and we had not known why. Pieces are pulled in waves, from the file's start, so that the hash keeps up. Ahead of
  the wave a peer sees all the pieces of nearby readers and none of the others', so those looked like withholders. It now counts only the pieces behind the wave.

| Worst over floor; 24 liars of 64, two seeds | Before these three | After |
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

The links had done their work by 45 to 47 s. What was left was a few dozen pieces in 6,400 whose readers were liars that nobody suspected. For some the reader signed nothing; for some two signed and kept the bytes;
and for some a forger was contradicted only by another liar, who opened nothing. Most had been stuck since 20 s. But spare readers came only with a stall, and nobody stalls while the links are full.
Meanwhile the hash could not pass the first gap, and no round could begin before the last claim was in.

Such a piece, a *holdout*, now gets spare readers once it has been stuck for long enough (`holdouts.go`). To bound the cost, that happens only while holdouts are few: we tried a fixed limit, and a sliding one.
Some rows also repair a fault in disputes, which is described [below](#a-victim-that-never-finished).

The table has the worst peer's time over the floor, and its shares, in fleets of 96 peers with 16 pieces to each. The first row is from 27 seeds and the others from 30.

| Option | Time: mean, worst | Shares: mean, worst |
|---|---|---|
| Before (`faf3975`) | 1.37, 2.18 | 2.21, 3.67 |
| Spare readers while holdouts are under 1 piece in 16, and the next round begins without the last claims, after half a patience | 1.24, 1.71 | 2.21, 3.91 |
| Spare readers under 1 in 16, and the repair of disputes below | 1.24, 1.60 | 2.18, 3.55 |
| The same under 1 in 8 | 1.24, 1.66 | 2.32, 3.67 |
| The same, with fewer spare readers the more holdouts there are | 1.23, 1.57 | 2.16, 3.63 |
| **The same, with the repair of disputes that is in** | 1.28, 1.85 | 2.29, 3.95 |
| And known liars start no dispute over a provisional piece | 1.24, 1.62 | 2.18, 3.79 |

The row in bold is what was kept. The fixed limit looked as good until we tried 1,000 peers, where at 25 s it had done next to nothing: about as many pieces were short of claims as before.
We take it that the holdouts were over the limit, since in so large a fleet few peers catch any one liar out. At 300 peers with 3 pieces each, the median peer was short of 15 pieces at 25 s before,
of 13 with the fixed limit, and of none without it.

Other sizes, as the worst peer's time over the floor:

| Fleet | Before | Fixed limit | Sliding limit |
|---|---|---|---|
| 200 peers with 32 pieces each, eleven seeds | 1.25 to 1.55 | 1.15 to 1.30 | |
| A twelfth seed | **2.92** | **2.30** | |
| The four seeds that were run with the sliding limit | 1.38, 1.35, 1.55, 1.53 | | 1.24, 1.25, 1.30, 1.36 |
| 30 peers, the mean of 18 seeds | 1.27 | 1.23 | |

At 30 peers there is little to gain, as the slow nights there are slow to reach 99% of the data.

**The new code has not been timed at 1,000 peers.** One such simulated night takes half an hour of a processor and 16 GB, and we ran out of time. With the old code and 8 pieces to a peer, one seed took 1.41.
Another was stopped at 1.6, with a forgery still held and the third round not begun.

**What is still slow** is a forgery under a long run of liars, since each round reads the whole file. The twelfth seed above has at least eight at the head of one order. With all 36 liars of 96 playing `one-at-a-time`, five seeds took
1.56 to 2.47 before, and 1.58 to 2.32 with the code of the second option above. So such liars can still hold a night over twice the floor.

**A wrong guess** was that rounds should overlap, or wait less for disputes. On 14 seeds of 64 peers with `mixed,collude`, the mean was 1.37 before and 1.27 with holdouts. It stayed 1.27 whether a round waited a whole patience for disputes,
or a quarter of one, or three eighths with rounds overlapping. The timelines at 200 peers do show some peers sitting out the whole patience. There, waiting a quarter gained 0.11 on one of five slow seeds, and nothing on the other four. Neither change was kept.

### A victim that never finished
In one of these nights a single peer still held a forgery at 200 s, when all others had been done since 45 s. It knew the true root and had honest neighbours. But its long stall had let in junk claims, and so 1,500 other disputes,
and the one that mattered never got past its first try. The number of the try chose which rival root to ask about, and a try was not counted when a signer was a neighbour, or when no call could be made.

The third to fifth options above had a repair of their own for this. The same fault was found meanwhile with [thin downlinks](thin-downlinks.md#the-buried-dispute), and that repair is the one that was kept,
with two additions: a try counts even when a signer is a neighbour, and a neighbour that has finished is asked at once.

That victim is still the worst case of the row in bold. The last row would cure it. But it leaves `TestJunkDisputesWaitBehindTheOneThatMatters` too few disputes to show anything, so it waits until there is a test as strict.

### With real processes
On 12 cores of a busy machine, `checksum-quiet`, `checksum-needles` and `checksum-collusion` held, at 1.17, 1.32 and 1.21. An earlier build, on a busier machine, missed on the first (1.43),
though none of this code runs before a lie is proved. `TestFleetChangesBetweenNights` failed in one run of nine, when a newcomer read 146 chunks. That night is under the quorum rule, which this does not touch; the cause was [found later](newcomers.md).

## Not tried
Orders for the later rounds that are drawn only after the first claims are in. Liars could then not pick the piece with the longest run. But it needs a source of chance that they cannot see early, and the fleet has none.

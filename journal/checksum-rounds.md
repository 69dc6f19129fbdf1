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

## Not tried
Orders for the later rounds that are drawn only after the first claims are in. Liars could then not pick the piece with the longest run. But it needs a source of chance that they cannot see early, and the fleet has none.

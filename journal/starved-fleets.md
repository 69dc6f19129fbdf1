# Why a starved fleet read too much

## The problem
The outside harness's `three-hundred-liars` (800 peers on one machine, 300 of them lying, no checksum) allows the
worst peer 28.2 shares. It read 22.8 in one pass and 31.1 in the next, with no change that should have mattered.
The machine is saturated for that night's first 25 s, while every peer checks every other's claims. I had
put such misses down to the machine. But a node that is busy with its real work is an ordinary thing, and it
should cost time, not money.

## Finding it
Confined to 28 of the 32 cores, the night failed at once. A scratch build then logged each read with its rank,
and with how many peers were suspect and why. A piece needs about 29 readers. For 18 s the mean rank of a read
was 14 to 16, as it should be. After that it was 27 to 45, and nearly none of those reads came from a stall:

| Seconds | Reads per peer | Mean rank | Honest or unconvicted "shirkers" | "Silent" |
|---|--:|--:|--:|--:|
| 12-15 | 18.9 | 14 | 0 | 0 |
| 18-21 | 7.8 | 27 | 45 | 5 |
| 21-24 | 4.6 | 43 | 83 | 25 |
| 27-30 | 9.0 | 39 | 56 | 14 |

There were three causes.

1. **Two timers disagreed.** When notes are slow, a peer leaves up to 30 s between its batches, to spare the fleet's
   processors. But it marked as a shirker anyone who signed nothing for 8 s.
2. **A mark outlived its reason.** Only the next check lifted it, and checks are skipped while a peer is behind with
   notes. One peer still suspected 111 honest ones at 41 s, with nearly all their claims in its ledger.
3. **Gossip aged.** The median age of word about a living peer rose from 3 s to 6 s, and the tail passed the 8 s patience.

## First mend: wait as long as this peer itself would
One run each, on 28 cores, with the scenario's own seed and disks in memory.

| | Worst peer, shares | Fleet, copies read | Over floor |
|---|--:|--:|--:|
| Before | 36.6 | 23.3 | 1.52 |
| Check no oftener than 1.5 of one's own gaps between batches; forgive at the next batch | 31.1 | 21.8 | 1.51 |
| And wait 2.5 times the median age of word about the living, if that is over the patience | 22.2 | 18.8 | 1.45 |

With only the first two mended, false silences took the place of false shirkers (about 60 for each peer that read).

The shipped factor is 2, not 2.5. With processors to spare the median age at 800 peers is 3 to 4 s, so 2.5 would have
lengthened the wait for the dead on ordinary nights; and the 99th percentile was only 1.25 to 1.6 times the median.
Only peers heard of within the patience count towards the median. Otherwise a peer that is cut off would
see the median grow with the silence, and never suspect anyone.

Forgiving at once gives a liar nothing new: one claim in each patience already kept it from being marked.

## It missed again
The 22.2 above was for a factor that I did not ship. What I shipped (9ffc984) read 28.9 shares in the next full pass, on all 32 cores.

The same logging, on a faster machine confined to 13 cores, showed the same two kinds of false suspect. But now only some peers had them:
those whose own links were quick. One waited 4 s between its batches while the fleet's mean was 9 to 11 s, and marked 176 peers as shirkers.
**A peer's own links say little about the fleet's pace.** Two ways to learn that pace were built.

- **Grace** (0a29028, and be123de with an earlier warning). Count the overdue peers that turn up after all. While many do, the others get one more patience.
- **Pace** (b59b871, shipped). Keep a running mean of the gaps between one signer's batches, as they arrive. Nobody shirks before two such gaps, and silence is
  tolerated for one and a half, up to two patiences. First batches count from the start, so a slow start shows before the first patience is over.

Both act only under the quorum rule. Under the others a wrong suspicion costs one reader, and time matters more.

Worst peer, in shares, where the limit is 28.2. The fleets in a row ran side by side, each on its own cores, with logging on and disks in memory.

| Cores | Seed | Before | Grace | Grace, warned earlier | Pace, for shirkers only | The last two together | Pace |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 11 | 11 | 29.2 | | | | | 25.6 |
| 11 | 12 | 27.2 | | | | | 22.5 |
| 11 | 13 | 33.6 | | | | | 24.5 |
| 11 | 14 | 30.9 | | | | | 23.6 |
| 9 | 8 | 27.7 | 32.0 | 32.7 | | | |
| 9 | 9 | 37.2 | | | 27.8 | 29.9 | |
| 9 | 10 | 35.1 | | | | | 38.9, 39.7 |

On 13 cores, not side by side, the old code read 23.1 and 31.7, and grace 21.4 and 22.8. That looked like a gain, but the old code's bad run had twice as slow a start.
Grace learns only from its mistakes, a starved peer ticks once in a few seconds, and by then it has read. It was taken out.

With 11 cores, pace also cut the fleet's reads from 20.7–23.2 copies to 18.8–20.0, and the time from 1.57–1.63 of the floor to 1.47–1.56.

**It did not help on 9 cores.** In those three runs the harness took 27 to 29 s to launch the last peer. A peer that is not there yet cannot be told from a dead one,
so others read its part, and shirkers were again marked in error later on. Every run on 9 cores also missed the time limit.

**What it costs.** `liars-silent`, where the suspects really are gone, took 1.29, 1.35 and 1.35 of the floor, against 1.27, 1.34 and 1.33, side by side on three new seeds.
Of 1,988 simulated quorum nights, 6 were over a second slower (2.6 s at most) and 35 over a second faster. Liars can stretch the mean to 30 s by
signing late, which spares a shirker for a minute. One claim in each patience already spared it for good.

## Wrong guesses
- I took a figure for one factor as evidence for another, and called the matter closed.
- I thought that stalls caused the extra reads, and had already slowed the stall clock of a busy peer. They were about 1 in 30 of the late reads.
- I thought that the cure was to make claims cheaper. The profile has no large item left: signatures 11%, system calls 15%,
  reviewing pieces 5%, surveys 4%.

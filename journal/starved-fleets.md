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

## What was tried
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

## Wrong guesses
- I thought that stalls caused the extra reads, and had already slowed the stall clock of a busy peer. They were about 1 in 30 of the late reads.
- I thought that the cure was to make claims cheaper. The profile has no large item left: signatures 11%, system calls 15%,
  reviewing pieces 5%, surveys 4%.

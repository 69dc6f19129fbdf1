# Why the rebuilt core was slower on a thousand peers

*5 January 2027. Two causes, which had nothing to do with each other: half as much processor time
again, and a lost export. Both are mended. This stands.*

On the outside harness's `thousand` the worst peer took 1.16 floors, against 1.11 at `d013375`. The
machine was 75% busy against 67%, so we took the processor for the whole cause.

## Processor time

Small fleets were given that scenario's links and pieces, and the old program and the new ran at the
same time on one machine. The figures are core-seconds for each gigabyte, old and new.

| | Old | New |
|---|--:|--:|
| As it was, 220 peers each, on an idle machine | 36.0 | 53.7 |
| Pieces of 3,000 bytes; a digest's block in two reads, not eight; the recipes' shelf in an array (45 peers, busy) | 39.3 | 47.8 |
| and the rarest offer sought in a sample; all periodic work on one clock | 39.4 | 42.3 |
| and a shorter scan of offers; a survey in slices (1,000 peers and 24 MB, in turn, idle) | 37.2 | 35.8 |

- **Rounding** the piece to a coarse size had turned 2,500 bytes into 2,000: a quarter more pieces, and the
  scan for offers grows with their square. The least size is now 3 KiB before rounding.
- **New work for each piece,** the digest's reading back and the recipes' bookkeeping, was an eighth of all.
- **Wake-ups.** The beat, the tick and the sync were meant to share them, but each had its own timer. They
  started 14 ms apart in the peer that we traced, which so woke twice as often. That was so at `d013375` too.

The congestion control was not to blame: the old program cost the same with the host's BBR as with its own cubic.
A sample of 512 bytes for guessing whether a piece compresses was too small. It took random bytes for text now and then.

## The lost export

With the processor mended the worst peer still took 1.15. The simulator, with starts spread as the harness
spreads them, gave old and new the same time to a tenth of a second, and so did 300 real peers. Only a log of all
thousand showed it. The region that started last had 99.8% of the data at 57.7 s, and the rest at 60.8.

Until the first reads are in, every peer starves, and asked its neighbours abroad for all their offers. If that
request came just before the asker was made an importer, a piece could be queued twice, as plain and as fresh.
The fresh offer was sent first, and the plain one withdrew it. Nobody imported that piece until the region ran dry.
Only links made in mid-read were open to this, and those lead to the last region.

Now plain offers are sent before a link begins to export. And a peer with reads of its own still to do no longer asks for all
offers in its first patience: such a link stays wide all night, and 11.5 copies had crossed between regions where 7.5 did before.
The old core had the same flaw; we suppose that it widened fewer links.

| 1,000 peers, 24 MB, one run each | Last region at 99.8%; done (medians) | Last peer, s | Copies between regions |
|---|---|--:|--:|
| `d013375` | 56.8; 56.9 | 57.9 | 7.5 |
| Before, on the same machine | 57.7; 60.8 | 61.6 | 11.5 |
| After (`6d04e2a`), on another | 57.2; 57.3 | 58.2 | 7.1 |

A peer still takes 16 MiB, where the old core took 13.

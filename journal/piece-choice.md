# Which piece to ask for

## The problem
A link idles when its neighbour has nothing new, and a piece is read twice when its only holder dies. Both argue for spreading rare pieces first. A checksum argues for file order.

## Options
Commit `a22b2a6` has a switch for each. One run each, the outside harness with 80 peers on an idle 8-core machine; the worst peer's time over its floor, and the fleet's reads as a multiple of the n chunks.

| Choice | Quiet | 30% killed or paused mid-run |
|---|---|---|
| Just-read pieces first, then those that fewest neighbours have | 1.13, 1.19 | 1.17, 1.03 n |
| Just-read first, then at random | 1.11 | 1.16, 1.03 n |
| Rarest first, with no regard to just-read | 1.11 | 1.16, 1.04 n |

| With a checksum | Quiet |
|---|---|
| In waves through the file | 1.13 |
| Anywhere | 1.13 |

## What we learnt
We expected rarest-first to matter, and **it made no difference that we could measure**. Every peer starts with pieces that nobody else has, so there is always something to ask for.
It stays because the count of neighbours that have a piece is needed anyway, to prefer near to far, and ranking by it is two more lines.

Just-read-first stays for thin uplinks, which send out nothing else.

Waves cost nothing, and let the file's hash run while it arrives. At 100 MB that saves 50 ms and cannot be seen. At 40 GB a single pass at the end would take some 20 s.

## Push against pull
Built both ways later: see [push-or-pull](push-or-pull.md).

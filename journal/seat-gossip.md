# Seat gossip that yields to a thin link

**The problem.** [Two earlier mends](rare-stalls.md) left three costs that a receiver could not slow: beats from every unfinished neighbour,
the whole table on each new link, and a call from each finished partner every 5 s. Among 150 seats, a node with 2 kB/s was sent 1.2 MB about seats for 96 kB of data.

**The rule.** A node is sent only what it asks for. Counters come as answers. The first question on a link has one digest for each 16 seats, and
the answer has the parts that differ. Changes of holder are still flooded, but not to a node that has said that its downlink is full.
A partner's call stays open until the callee has finished.

Simulated, two seeds each. Node 0 has the thin downlink, and the others are done after 45 to 50 s.

| Seats; downlink | Floor | Done before | Done now | Gossip to it, kB | Its handshakes |
|---|--:|--:|--:|--:|--:|
| 16; 2 kB/s | 48 s | 105, 101 | 73, 71 | 40 → 12 | 206 → 45 |
| 16; 1 kB/s | 96 s | 239, 216 | 136, 153 | 48 → 6 | 421 → 34 |
| 64; 2 kB/s | 48 s | 185, 280 | 115, 115 | 315 → 39 | 735 → 168 |
| 64; 1 kB/s | 96 s | 673, 644 | 245, 242 | 512 → 44 | 1,384 → 408 |
| 150; 2 kB/s | 48 s | 480, 469 | 135, 156 | 1,197 → 125 | 1,111 → 276 |

The gossip and the open calls were not timed apart. The simulator charges no bytes for a handshake, so the open calls should gain more on real links.
The whole fleet's gossip also fell by half from 64 seats up, and a quiet night of 180 nodes sent 2.6 copies between regions, for 3.1.

## Wrong turns

- **Asking new neighbours one at a time** spares a fresh node several whole tables. But at the start of a job it slowed the flood, so seven nodes
  read for seats that they then lost, and the night took 61 s for 49. Now only a node that no neighbour has answered goes one at a time.
- **Judging silence as of the last answer, always.** A node whose only neighbour froze then never began to read, which an existing test caught. Only a busy node does so now.

## A wait of 30 s at the end

A node that sat for a moment and lost its seat stopped following the table. So it missed that its partners had finished, or a new holder had seen it while it
had not seen that holder. One of the two then waited 30 s for the other's closed port. A node now goes on meeting the holders near the last seat that it held.
One of 40 seeds of such a night still showed the wait when only the first case was mended.

# Queues for liars

A peer promises that no input makes it grow without bound, and the audit holds it to 256 MiB. The protocol's own tables were
bounded, but two hostile reviews got far past that figure through `internal/mesh`, which lies below them.

Each figure is the peak resident memory of one real `mete get`, on a roster of 100 under the quorum rule, attacked over loopback
for 15 s. Left alone it takes 19 MiB. They are single runs, and the attack programs are not in the repository.

## A stranger's certificate

TLS parses a certificate before anyone can ask whose key it holds, and an empty URI is two bytes on the wire but a whole
structure once parsed. The cure, in `handshake.go`, is to read little until the key is proved.

| Read before the key is proved | Peak, MiB |
|---|---|
| Whatever TLS allows | 3,029 |
| 4 KiB, with the worst certificate that fits | 222 |
| **2 KiB**, with the worst that fits | 73 |
| **2 KiB**, with the first row's certificate | 29 |

We first chose 4 KiB, which stopped the long certificate but left almost no room under the bound.

## Asking and not reading

A request of 790 bytes for 64 batches of claims queues 1.1 MB. Two attacks of that kind took a peer to 386 and 497 MiB.
Measures on each link alone left 293 to 326, since liars have many links. A budget of 16 MiB for all the queues together,
beyond which the longest was cut off, gave 57 and 114.

We took that for the end of it. But the budget counted bytes that were waiting, which is not the memory that is held, and
its choice of victim could be steered.

## What the budget did not count

**The front of a queue.** The writer took batches by slicing, so a short tail kept the whole array alive. A liar asked for
nearly 4 MiB and read all but the end. Now the rest is copied once as much has been taken as remains, which copies no more than is sent.

**Closed links.** A peer that calls again replaces its link, and the old one had a second for its last words. Its queue was
short, but its buffers were not, and nothing bounded the number of such links. Now 64 may linger, and one more cuts off the oldest.
Refusing the newest would have let liars deny everyone their last words. One for each peer would grow with the roster.

| Attack | Before, MiB | After both |
|---|---|---|
| Reading all but the end: 32 keys, each link kept for 3 s | 503 | 117 |
| The same, calling again at once | 904 | 163 |
| The same, with one key | 498 | 94 |
| Blocking the writer and calling again: one key | 1,045 | 76 |
| The same, with 32 keys | 2,984 | 106 |

Cutting a link off used to set its socket's deadline, which a writer that waits for `--upload-limit` never sees. Now it cancels
the link's context. With a limit of 1 MB/s and 32 keys calling again, that took the peak from 101 MiB to 51; at 20 MB/s it was 88 either way.

## Whom to cut off

We had assumed that the longest queue is a liar's. But 31 liars can fill the budget with about 0.5 MiB each, and an honest
neighbour's first request may be for 1.1 MB. It was cut off before it had a byte, and again each time that it came back.

Now the victim is the queue that has stood still for longest, among those of more than one batch (128 KiB). Its clock starts when
it passes that length, and again whenever the writer takes a batch. Asking for more does not restart it. The table shows how many of
8 honest requests were answered in full.

| The 31 liars | Longest: prompt reader | Longest: reader at 1 MB/s | **Stalest**: prompt | **Stalest**: 1 MB/s |
|---|---|---|---|---|
| never read | 0 | 0 | 8 | 8 |
| read 170 kB/s each, and ask for as much again | 3 | 0 | 8 | 8 |
| call again every second | 0 | 0 | 8 | 8 |
| call again every 100 ms | 3 | 0 | 8 | 0 |

The last cell is what remains: liars whose queues are all fresher than an honest reader's can still have it cut off. A slow honest
link is the more exposed, and by its queue alone it cannot be told from a slow liar. That costs time, but no memory and no wrong byte.

Rejected without a trial:
- *The stalest of all queues.* A slow honest link with a few bytes waiting behind a piece would go first, and free nothing.
- *The queue that has been long for longest.* That is an honest peer that is steadily catching up.
- *Never cutting a queue of an honest size.* It would close the last cell, but 32 inbound links at 1.1 MB are twice the budget, and
  the worst attack above already takes 163 MiB.

`Send` reads the clock only when a queue becomes long. `link_test.go` has a test for each of these four changes.

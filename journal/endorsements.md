# Endorsements

## The problem
Under the quorum rule every peer had to fetch and check the whole night's claims before it could believe a piece. In the audit's seed 5022 (800 peers, 300 liars, 44 honest
peers behind 43 kB/s) that is 12,000 notes and 2.8 MB, for 0.64 MB of data. The last thin peer took 226 s to over 290 s, where the deadline is about 290.
[thin-downlinks.md](thin-downlinks.md) is the story of making that stream flow better. It never got much room, since the stream itself is most of what such a link can carry.

One peer's record of such a night, by who signed:

| Signers | Notes | Claims in them |
|---|--:|--:|
| 500 honest | 6,030 | 213,000 |
| 22 liars that flood | 4,236 | 8,700 |
| 230 other liars | 1,849 | 59,000 |

## Options
**A cheaper ledger.** The machine is saturated for the first two minutes, and a quarter of that was the ledger searching lists. It now keeps each piece's leading root, and sets of signers and convicts.
Two simulated nights of 300 peers gave the same results in 329 and 351 s of wall time, run side by side with the old code, against 352 and 387. That was kept, but no byte on a thin link changes by it.

**Fetching a flooder's notes last** could save a third of the notes here. It was not built. Liars could as well echo true roots in tiny batches, and an honest reader with a slow vault looks much the same.

**Not needing the claims.** A peer that is this far behind has hundreds of neighbours-of-neighbours who have finished, and each signs a farewell anyway. The farewell now carries a hash of the list of all roots.
More matching farewells than there can be liars prove that list, by the same count that already settles a single piece. At 800 peers that is at most 301 signatures and 30 kB, and the list is 32 bytes a piece. This is in.

## Results
Seed 5022 with real processes, one run each, with a build that logs its state and with other work on the machine. The fast peers' time follows that other work, so the last column is the one to read.

| Build | Last fast peer | Last thin peer | Behind by |
|---|--:|--:|--:|
| Before (b5bc4eb) | 157 s | 277 s | 120 s |
| Endorsements; notes wait once all roots are in (26b97ff) | 156 s, at the 97th percentile | 227 s | about 70 s |
| Notes and histories wait from the moment the farewells are in (25da709) | 179 s | 203 s | 24 s |

In the second run two fast peers ended on a signal that the audit had not sent, within a second of each other. They had been started together, and process numbers were wrapping, so we take it for a stray `kill`; that was not proved.

Simulated, 100 peers with mixed liars and seven behind 5.3 kB/s, six seeds: the last thin peer took 111 to 175 s before, and 87 to 136 s after. Those links are so thin that the first burst alone queues for 13 s.

A peer that joins a finished fleet of 100, with 37 colluders, gained more than we had looked for. It used to lose patience with the claims and read. Simulated, three seeds each:

| Its downlink | Seconds, before | After | Chunks read of 1,600, before | After |
|---|---|---|---|---|
| not limited | 3.5 to 4.1 | 2.5 to 3.3 | 96 to 139 | 11 or 12 |
| 50 kB/s | 14 to 16 | 6 to 8 | 318 to 378 | 11 |
| 15 kB/s | 31 to 39 | 17 to 21 | 456 to 705 | 11 |

"After" also has the changes of [newcomers.md](newcomers.md). Eleven chunks are its spot checks.

## What went wrong
- **The first draft took endorsed pieces for settled,** so the peer signed nothing more. But liars can endorse the truth to half the fleet and junk to the rest. The first half would finish and fall silent,
  and the second would have neither farewells enough nor claims. That was found on paper. An endorsed root is now only *sure*: the peer does not read the piece for a claim's sake, but signs in its turn once it holds it.
- **A peer that blamed the checksum never left.** It was not complete, so its notes went on waiting, and the other farewells are notes. `TestAQuorumThatBlamesTheChecksumLeaves` fails on that build.
- **A wrong guess:** that fetching the farewells as ordinary notes would do. On a full downlink a link's window is one note, and a round trip 1.5 s. So they are asked for in one message.

## A hostile review
Someone who had not written it then attacked it, and left six attackers (`hostile.Endorsers`) and a fuzzer. They found no wrong byte and no framed peer in 5,000 simulated nights, and five ways to make it dear.
The first version took every page from one neighbour, for as long as that one kept moving. Against a single scripted peer:

| Attack | First version | Now | What changed |
|---|---|---|---|
| One liar sends one of 40 pages every 4.5 s | 180 s | 2.7 s | Pages are spread over the links, one at first and two once a link has delivered |
| Six liars give the farewells and no page | 31 s, and 1,586 of 2,560 pieces read | 6.1 s, none read | The same |
| Liars show the latecomer other farewells than they showed its neighbours | 41 s | 0.3 s | It asks the same neighbour for more at once |
| Two bytes ask for 16 kB, again and again | no limit | once on a link | |

The fifth stays. A latecomer that is done has an empty ledger, takes that for a stall, and signs for more than its part: 2,000 to 3,500 pieces of 4,096 on a thin link, against 1,650. It costs no read.
Slowing that stall made no difference to a latecomer on a normal link, and would let made-up offers delay a finished peer that does owe claims, so it was left.

## What it does not do
It needs ℓ + 1 peers to have finished, less the convicted, so it does nothing for the fleet's first finishers. It is not used under the checksum rule, where a night has far fewer claims and a match proves more.
Once done, a peer fetches the claims after all, since it may be the only way to them for a neighbour.

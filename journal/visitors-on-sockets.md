# Visitors on sockets

*5 January 2027. A visit costs its host about 35 KB, each member has its own seat for a handshake,
pieces are sent in slices, and a frame that finds no memory goes to disk. Nobody is cut off to make
room for another. This stands.*

## The problem

Finishing depends on visits, so a host must take one from every member, and no liar may keep an
honest visitor out. The mesh had been built for some fifty links. Each held a whole piece to send,
another to receive, and 128 KiB of read-ahead. There were 128 places for handshakes, the oldest from
the busiest address made way, and none could last over 20 s.

`TestSiege` runs a host in a process of its own: the real mesh, under a stand-in for the core that
keeps one visit for each member and 64 links of the swarm. Here there are 800 members on one address.
300 lie, and the rest keep a visit open. One honest visitor, whose round trip is 100 ms, fetches a
piece again and again. These are single runs of 5 s, on a busy machine:

    go test ./internal/mesh -v -run Siege -siege.members 800 -siege.liars 300 \
        -siege.silent 3000 -siege.for 5s -siege.piece 620000

| The liars | Peak MiB, 620 KB pieces: before | after | 8 MiB pieces: before | after | Honest visits served before |
|---|--:|--:|--:|--:|---|
| idle | 80 | 47 | 117 | 54 | all |
| ask for a piece, and never read | 351 | 48 | 2,414 | 57 | all |
| poll 100 times, and never read | 381 | 61 | 345 | 62 | all |
| send all but a byte of a poll | 93 | 49 | 145 | 55 | all |
| send all but a byte of a piece | 262 | 144 | 1,767 | 152 | all |
| ask for a piece and call again, without end | 419 | 88 | 2,023 | 107 | **none** |
| hold handshakes open | 149 | 45 | 132 | 57 | **none** |
| the same, with no knock | 137 | 55 | 147 | 82 | **none** |
| keep 3,000 silent connections | 129 | 60 | 107 | 75 | **none** |
| a ninth of them each | 203 | 121 | 933 | 181 | **none** |

Afterwards every honest visit was served, in every row. The host's sockets held 22 MiB at most,
against 24 before.

## Who gets to shake hands

A flood turned the 128 places over faster than one round trip. No rule about addresses or ages can
help, since a slow honest caller looks just like a liar until TLS has proved its key. So a caller now
signs a *knock*, and offers it as a second ALPN name in its first packet. That earns the member's own
seat, with no time limit. Only the same member's later call can take it.

A knock can be overheard and replayed. It names the callee, so a lying host learns nothing of use
elsewhere, and it has a stamp, so a replay unseats nobody. The stamp is compared only with the sitter's.
Remembering the highest would let a clock that was set back shut a member out for good.

Until its first packet comes, a caller waits among at most 2,048, at the cost of a goroutine. One
drawn at random makes way, because ousting the oldest is certain to shut out whoever is slow enough.
Not tried: `TCP_DEFER_ACCEPT`, which moves the silent into the kernel's queue of half-open
connections, where they can crowd out others too.

## Sending

A piece is read in slices, as the socket takes them. If the disk fails on the first, the answer is
`Lost`. After that the frame's length has gone out, so the rest is zeros, and the piece fails its check
at the receiver. So does one that was replaced half-way. Ending the link would cost the pieces behind it.

To a visitor, a slice is taken only once the kernel has room, so a stuck one holds none. Its next request is
not read until all earlier answers have left. That replaces the [cut-off of stale queues](queues-for-liars.md),
which liars can steer, and from which visits are now exempt. The kernel's buffers for a visitor are fixed at
512 KiB out and 128 KiB in, so one visit cannot pass about 2.5 MB/s over a round trip of 200 ms.

## Receiving

The swarm's frames share 36 MiB, and polls 4 MiB. The question was what to do when liars hold it all.
Waiting for memory lets them starve everyone. Cutting off the slowest frame lets them starve a thin link,
by dripping a little faster. We tried neither. A frame that finds no memory is written to a file with no
name, in the state folder, and read back into one of a few spare buffers once it is whole. No spare is
held while waiting for a peer. It takes at most one frame of disk for each link, and if the disk refuses,
that link ends.

## What TLS keeps

At 10,000 members our first version took 707 MiB with nobody attacking. A heap profile showed 50 KB a visit,
beside 13 KB of stacks, and 40 KB of it was TLS's input buffer, which grows to twice the longest record
and never shrinks. So a visitor now sends records of 1 KiB, and a host checks each length before TLS sees it.

| 10,000 members, polls of 80 KB, pieces of 3.2 MB | Peak MiB | With `GOMEMLIMIT=180MiB` |
|---|--:|--:|
| All of them idle, records of 16 KiB | 707 | |
| All of them idle, records of 1 KiB | 364 | |
| 3,750 liars with every attack, and 50 others | 259 | 174 |
| 3,750 liars with every attack, and all the others | 499 | 316 |

Reading the library showed two more holes, which we closed without measuring them. After the handshake it
gathers up to 256 KiB of a certificate that has no business there. And a member could keep its key in a
certificate stuffed with empty URIs, which stays parsed for as long as the link.

## The cost

`BenchmarkPieces`: seconds of processor for each GB, at both ends of eight links over loopback, with
no hashing. Medians and ranges of five alternate runs, on a busy machine.

| Piece | Before | After |
|---|---|---|
| 10 KB | 3.55 (3.51 to 3.60) | 2.79 (2.57 to 2.85) |
| 620 KB | 2.13 (2.02 to 2.22) | 1.96 (1.93 to 1.97) |
| 8 MiB | 1.70 (1.63 to 1.73) | 2.12 (2.05 to 2.27) |

Small pieces now fill a fast link's longer writes. The last row is a quarter dearer, most likely because
only four such frames fit the budget, and the rest are spooled.

## What remains

- At 10,000 members a host passes 256 MiB if the liars, or everyone, keep a visit open at once. At 800,
  with pieces of 8 MiB, the mesh alone takes 181 MiB, and 122 with `GOMEMLIMIT=128MiB`.
- Calling again without end costs the victim processor time, and a flood that fills the kernel's queue of
  connections is beyond the mesh. A caller whose first packet is late can be ousted before it has knocked.
- Slices were not tried on a slow disk with a cold cache, where they mean more reads for a piece.

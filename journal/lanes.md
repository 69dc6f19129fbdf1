# Several connections for one link

*This stands. [The design](lanes.md#the-rules-in-detail) has the rules.* Runs are the outside checks', on 7 or 14 cores of a busy machine, with BBR. Each figure is one run, and under a tenth means little.

## The options

| | For | Against |
|---|---|---|
| Several ordinary links, as in [the work that did not land](unlanded-work.md) | The simulator sees them | Every rule about neighbours must learn that some links are one. Each carries offers and heartbeats, and liars drew them |
| Stripe the bytes of one stream | Order is kept | One more copy, and one slow socket holds up all |
| **Lanes that take whole pieces from the link's queue** | The core learns only their number | Pieces come out of order, and the simulator has none |

Only the last was built. Order mattered in one place: peer checksums must come before the pieces that rest on them. Hence the fence before each piece.
`TestLongPiecesGoInSlices` demanded pieces in order, and now demands each exactly once, and that the sender keeps their order.

## Results

| Night | One connection | Lanes |
|---|--:|--:|
| 2 peers, 4 Gbit/s, flows capped at 250 Mbit/s, 4 GB; the floor is 8 s | 32 s, by arithmetic | 10.6 and 11.4; 9.8 with the first rule |
| 15 peers, 150 ms apart, 0.5% loss, 100 MB | 18.8 s | 18.0 |
| 3 peers, 150 ms apart, 100 Mbit/s, flows capped at 10 by dropping; the floor is 24 s | 49 s | 38, 48, 41 and 48, over four forms of the rule |

**The last row is a miss.** Rates there swing so much that trials are judged by chance, and some links got slower with lanes. We think that BBR fills the uplink with packets that the cap then drops, but have not shown it.
Cubic on a lossy path, which is what far lanes are for, could not be tried.

## What went wrong
The first rule measured for 100 ms and kept lanes for a gain of 12%. On links that were simply full, it kept them whenever the rate rose for another reason, and each peer opened and closed 30 to 100 in a few seconds.
They took the downlink from the vault's connections, and passed by the grants that keep queues short. Trials now last for 64 MiB, need a steady rate before and a fifth more after, and are not made where TCP sees a queue.
Where the processor is the limit, some are still made in vain.

## Copies and wake-ups
The four copies around TLS are 3.4% of the processor with two peers, and 6% with twelve. Two are inside crypto/tls, and the others save system calls, so they stay.
With twelve peers the scheduler was 14%, as a reader woke for every packet or two. It now sets the socket's low-water mark to the rest of the part, and wide windows are granted by halves.
In four pairs of runs, core-seconds per GB went 4.75 to 4.54, 4.48 to 4.63, 4.82 to 4.36 and 4.70 to 4.70. That is 3% on average, and within the noise.

Workers beside the reader were not timed alone here. The prototype gained 15 to 25% by them with two peers.

## The rules in detail

A cloud caps each connection, loss slows one on a long path, and one core encrypts only so fast.
Whoever dialled a link may therefore add up to seven **lanes** to it. A lane is a further TLS
connection, with the ALPN name `mete-lane`, that carries whole pieces both ways.

- The caller names the link by a secret that is exported from its TLS session, and must hold the
  same key. A node dials at most 14 lanes and accepts as many, or fewer if pieces are long.
  A member accepts at most half of those from followers.
- Whichever connection is free takes the next piece. No piece overtakes an earlier message, except
  a `Want`, `Have`, `Grant` or `Heartbeat`.
- A lane that breaks ends its link, whose requests then go to others.
- A node doubles the connections of its busy links once their rate is steady, and keeps the new ones
  only if the total rises by a fifth. After each failure it waits four times as long. It does not try
  where TCP's round trip shows a queue, or on a near link that moves under 10 MB/s.

Up to 16 workers hash and write long pieces beside the connections' readers. When none is free, the
reader does that itself, so a slow disk slows the sender.

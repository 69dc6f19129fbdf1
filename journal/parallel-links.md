# Parallel links between regions

*5 January 2027. An importer that falls behind opens up to eight links to its exporter, for as long as each
new one helps. This stands. It has been shown to help only in the simulator.*

## The problem

mete sets no congestion control, and most hosts default to cubic. With cubic, 30 machines took 2.9 floors at
the median when 0.5% of packets between regions were lost. By the usual formula, one connection over 150 ms then
carries about 1.5 Mbit/s. An exporter must send each region a k-th of the data, so 15 peers at 50 Mbit/s need
3.3, and 30 at 200 need 6.7. Large fleets need less: 800 at 1 Gbit/s need 1.3.

Every machine that we had uses BBR, which hardly minds such loss, and we were not free to change that. So the
simulator's night `lossy` stands in for cubic: each connection between regions carries a fortieth of a link, steadily.

## The options

| | For | Against |
|---|---|---|
| Several importers for each exporter | No new kind of link | Pieces must be dealt out beforehand, or cross twice. A region of one gains nothing |
| Stripe one link over several sockets | The core does not change | A new layer, and one slow socket holds up the rest |
| **Several ordinary links that share one set of offers** | No new message. Each link asks at its own pace | The swarm must know which links are one neighbour |

Only the last was built. These are floors on `lossy`, as the median of five seeds for the first two rows and of three for the rest.

| Peers | 3 | 6 | 15 | 30 |
|---|--:|--:|--:|--:|
| One link | 6.79 | 2.79 | 2.13 | 1.53 |
| A further link each second, while behind (`FIRST`) | 3.75 | 1.45 | 1.03 | 1.04 |
| Only if the last one added half of a link's rate, after two seconds | 5.07 | 1.73 | 1.21 | 1.04 |
| **A quarter, after one second** | LOSSY3 | LOSSY6 | LOSSY15 | LOSSY30 |

Eight links carry a fifth of what a peer can take, so fleets of three and six stay far from the floor.

## What went wrong

**The best row in the simulator was the worst on sockets.** With no loss, three peers in three regions are always
"behind", so each soon had 32 links. On a busy machine they took 1.48 to 1.60 floors, where one link took 1.24 to 1.38
beside them. The links added nothing but queues. Hence the test that the last one helped.

The same dump showed an older fault. A far link's window is six round trips, so its heartbeats wait in its own
socket. Where most links were far, **a peer took that for a thin uplink,** and cut its serving to a quarter.
Under cubic every far link would look like that. Now only near links say how long the queue out is, or else the
least delayed of the far ones. With both mends, four runs took 1.11 to 1.20, and the old code beside them 1.13 to 1.36.

**Liars drew parallel links too.** One that offers everything and trickles is always behind. Under `trickle`, 4.95 copies
crossed between regions, against 2.27. Now the exporter's ring must lead here soon, it must offer no more than four peers would read,
and it must send at some pace. That gave 2.35.

With many links, all the last pieces are asked for at once, and a peer with nothing to ask for counts as starving. We tried
not counting pieces that were coming briskly. But starving is also what makes a peer call strangers at the tail: on thin links
8 quiet nights of 24 then needed the backstop, against 3. We took that out again.

# Stragglers and thin uplinks

All runs are the outside harness's, with fewer peers so that they fit an idle 8-core machine, at the same rates and sizes. Each figure is one run.

## Thin uplinks
**The problem.** On `uneven-links`, peers with 16 Mbit/s down and 1 up took 3.02 times their floor. Their neighbours kept the uplink's queue full, 1.5 s of it,
and their own requests and acknowledgements waited behind it.

| Tried | Worst over floor |
|---|---|
| A window that allows for the delay of requests (in the baseline) | 3.02 (200 peers) |
| Serve more slowly when *every* link reports a queue, and the peer receives twice what it sends | 1.64 to 1.67 (80 peers) |
| And tell neighbours to ask only for the peer's own pieces, each once (`a22b2a6`) | 1.55 (120 peers) |
| Go by the *median* link against the queue coming in, cut to a quarter, and keep a thin peer's links (`5e7bbde`) | 1.37 with cubic, 1.48 with BBR (120); 1.30 (160) |
| And stragglers widen their windows (`777f6a0`) | 1.21 to 1.27 (160) |

Fewer peers means a larger share to send through the thin link, so the rows with small fleets are the harder ones.

**Wrong guesses.**
- That every link would report the queue. A link made while the queue is full takes it for its round trip, and reports none, so the least report never rose.
- That a thin peer could tell by receiving twice what it sends. The queue itself choked the download, and one peer needed 23 s to notice.
- That serving at half the rate would do. It took five seconds to drain anything.
- We had also not seen that neighbours would drop a thin peer as useless, which took away half of its sources.

## Stragglers
**The problem.** Uplinks are full all night, so a peer that falls behind stays behind. On `quiet` with 80 peers the median took 1.08 and the worst 1.13 to 1.19.

A flow's part of a busy uplink is in proportion to what it keeps queued there. So a peer that trails its neighbours by a second doubles that.
"Scaling" is the range of that factor, from a leader's to a straggler's.

| Rings | Queued per link | Scaling | Median | Worst |
|---|---|---|---|---|
| 3 | 32 KB | none | 1.08, 1.08 | 1.13, 1.19 |
| 3 | 32 KB | 0.7 to 2 | 1.15 | 1.16 |
| 3 | 32 KB | 0.6 to 2, twice as steep | 1.24 | 1.25 |
| 3 | 32 KB | 1 to 2 | 1.11 | 1.13 |
| 4 | 32 KB | 1 to 2 | 1.13 | 1.18 |
| 4 | 24 KB | none | 1.06 | 1.16 |
| 4 | 24 KB | 0.7 to 2 | 1.07 | 1.09 |
| 4 | 20 KB | 1 to 2 | 1.08 | 1.09 |
| 5 | 16 KB | 1 to 2 | 1.07 | 1.09 |

Scaling costs the median peer one or two hundredths of the floor, and gains the worst peer seven; and the job ends with the worst. Making leaders *shrink* their windows looked fair and
was the mistake: below two pieces a link idles for a round trip after each. And the windows together must fit the link's queue, 200 KB here.

## A choke that outlasted its cause
A peer that thought its downlink too thin would *choke*: it asked each link for only one piece at a time, for a whole minute. On a busy machine a burst of reads from the vault looked the same.
So `liars-declared` with 200 peers on 8 cores missed in 11 runs of 18, and in five the worst peer took 1.68 to 1.84 where the median took far less.

The choke now ends when the queue does. In 16 more runs the worst peer was never more than 8% behind the median. 5 of them missed, all with the processors 84% busy or more.
Half of those runs also had fewer reads from the vault under way at once, enough to cover 1.25 times its latency and not 2. Their worst peers took 1.10 to 1.47, against 1.14 to 1.43. That is no real difference, and we kept the gentler one.

With all rates halved the fault came back, in 2 runs of 2, for four peers. One piece on each link was then already a second's worth, so the queue never seemed to end. A peer now chokes only if its own windows could be the cause.
[thin-downlinks.md](thin-downlinks.md) has what later replaced the choke.

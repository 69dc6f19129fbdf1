# Seeing the fleet, and what it may cost

**The problem.** An operator needs the whole fleet on one screen. There is no coordinator to ask,
some peers lie, and watching must not slow the sync or the start of 1,000 processes.

## Asking, instead of gossip

The viewer dials each peer's own port with a roster key and an ALPN name of its own. Putting
progress in the gossip was not built: every night would pay for it, watched or not, and relays could alter it.
The viewer asks only when a request comes in, so a page that nobody has open costs nothing.

One round over 1,000 real listeners in the viewer's own process (4 threads, a busy shared machine):

| Questions at once | All answer | 300 hang: first round | later rounds |
|---|---|---|---|
| 128 | 0.31 to 0.33 s | 15.1 s | 0.22 to 0.25 s |
| 512 | 0.29 to 0.36 s | 5.3 s | 0.21 to 0.29 s |

A question costs about 1.2 ms of processor time, both ends together. Peers that hung are next asked in
a lane of their own, and not waited for, which is why later rounds are quick. I began with 128; the first
round is all that a plain `mete status` has, so it is now 512.

Suspects and convictions travel as bitmaps. A list would let a liar name one peer many times.

## Whom to believe

A peer is shown as convicted when it has more accusers than may lie. But that number comes from the peers
too, so liars could lower it whenever the honest are out of reach. It is therefore believed only from a
majority of the roster. Sending the evidence to the viewer was the other way; it would need the vault's
credentials and billed reads, and `mete evidence check` already does it.

On 240 processes in the lab (12 liars, 24 killed, 6 paused, 7 on thin links) the page showed 12 convicted,
30 silent and 7 slow. About 50 s in, it gave the median peer 23 s more; that peer was done at about 72 s.

## Libraries

`mete --help`, with each library linked in and referenced: the median of 200 starts for time, and of 21 for memory.

| | Program | Processor time | Peak memory |
|---|---|---|---|
| before | 18.9 MB | 7.0 ms | 9.1 MiB |
| prometheus/client_golang | 22.3 MB | 8.2 ms | 11.5 MiB |
| VictoriaMetrics/metrics | 19.1 MB | 7.6 ms | 9.7 MiB |
| BurntSushi/toml | 19.2 MB | 7.1 ms | 9.1 MiB |

Every peer would pay client_golang's 2.4 MiB, with metrics on or off, so we use VictoriaMetrics'. It writes
no help texts, and promtool objects to the types of its `process_io_` metrics. Prometheus 2.42 scraped both endpoints.
My first memory figures were 13.3 MiB for all four: they were the measuring parent's, inherited by the child.

## What running it showed

- The first JSON log of a real agent said `"version":{}`, and gave durations in nanoseconds. Values with a
  `String` method are now written as the text log has them.
- In screenshots, the bill wrapped onto two lines at seven digits, raw dial errors doubled each row's height,
  and on a phone the notes were three letters wide. The browser test saw none of these.
- The limits hold. With 8 peers at `--upload-limit 500kB`, the busiest sent 483 kB/s by the lab's count; at
  `--download-limit 500kB`, 408 kB/s over a run that includes its start. 100 MB at 10 MB/s took 9.6 and 10.0 s
  (an eighth comes from the vault).
- With 4 of 16 peers at `--upload-limit 10kB` and the rest unlimited, 20 MB took 100 s and 1.46 shares at most.
  The copies were exact, but the run took nearly as long as a thin peer needs to send its own part (125 s).

## Followers that lie

One follower could set the fleet's cost, bill and last success to anything. Where followers may lie, those figures are now the members' alone, and the followers' sum is shown apart.

It could also fail `--wait`, by never being done. No viewer can tell it from an honest node with a full disk. Giving up on followers after a time, or once the members are done, would let
`status --wait && analyse` run on nodes that lack the data. So the default still waits, and its error names the two ways on: `fleet deny`, and `--tolerate N`.

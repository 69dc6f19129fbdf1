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

## The rules in detail

[Monitoring](../docs/monitoring.md) says how to use `mete status`. It needs no collector and
no extra port, and nothing that it shows affects the sync. Peers are asked only while somebody is
looking, and at most once every `--refresh`.

- The job, and with it the number of peers that may lie, is taken from the majority of the roster.
  Without a majority the page says so, and shows nobody as convicted.
- A peer is shown as convicted when it has more accusers than there may be liars, since one of them
  must then be honest.
- Convicted peers are left out of all figures, and failed peers out of *Held*. It takes many liars
  to move a median, so reuse is shown for the median peer.
- If a peer is silent but no other peer suspects it, the fault may be on the viewer's side.
- *Time left* extrapolates each peer's rate over the last 15 to 30 seconds, or over its whole run
  when it is first asked.
- A peer opens no HTTP port unless it has `--metrics`. That port holds 64 connections, and drops the
  longest idle one to accept another. On Linux it also serves the usual `process_` metrics. Every
  user of the machine can read a port on 127.0.0.1.

`mete status` asks each peer at its roster port, and then the followers that those have met. The
dataset is shown as the last part of its path, and its version as the ID in the middle of an agent's
folder name. A peer that speaks another protocol is shown as astray, and never counts as done.

### Waiting

`--wait` succeeds only when all of these hold:

- An agent has checked the vault since the command began, and is done with what it found. Where
  peers may lie, that must be the agent whose key or certificate the command uses, or else more members than may lie.
- The same holds for each mirror, which is each URL that some agent has for the data or its manifest. Where peers may lie and too few
  members read a mirror to include an honest one, every agent that reads it must check. Mirrors behind one URL count as one.
- The job is of the dataset and the roster that the command was given.
- Every known node is done with that job and digest, and has found the same folders, links and permissions. With no roster, there are at least `--members`.
  A convicted member counts if it reports just that, because one damaged read can convict an honest one.
- Under `--release current`, every agent has acted on the same move of the pointer. The end of a roll-out changes no job, so the job alone would not show it.

`--tolerate` waives the last two for so many nodes, members too. It never covers an agent whose check of the vault is needed.

Where nodes may lie, an agent checks the vault ten times for viewers and followers' secrets, and then once a
minute, or at each `--every` if that is sooner. For all other nodes together it checks three times, and then once in ten minutes.
A wait can take that much longer.

If every node is a `get`, `--wait` covers the version that they have. One that exits before it is seen done
counts as silent, so give it `--linger`.

### The web page

`--web` and `--metrics` show the names of peers and of the dataset, followers' addresses, regions and
progress, but no data, URL or credential. To prevent DNS rebinding, a request must name an IP
address, `localhost`, the machine's host name or the host in the flag, or it gets status 421.

### Followers

Nobody has a list of the followers. Each node remembers up to 16,384 that it has heard from within an
hour, and names 32 of them in its report. `mete status` asks those in turn, and asks members and
the nodes of `--join` for their whole lists. In a large fleet it stretches `--refresh` to a
millisecond for each follower.

- Each follower introduces itself to four nodes every two minutes, and agents keep their lists across
  a restart. One that a member names and that does not answer is silent, and `--wait` waits for it.
  One whose port refuses is taken to have left.
- A node calls a new follower back. If the port refuses, as behind NAT, the follower keeps the connection of its introduction open.
  It is silent while that is so, and has left once its end has closed, whether it exited or was killed. A process holds up to 2,048 such connections.
  If one breaks otherwise, as when its member restarts, the follower stays silent until more members than may lie have seen theirs close,
  or until it has [not been heard from for an hour](../docs/known-issues.md#nodes-that-come-late-or-leave-early).
- Where peers may lie, a digest is shown only once more members than may lie report it.
- With a roster, only members decide the job, the digest and who is convicted.
- Where followers may lie, the bill, the cost, the reuse and the last success are the members' alone.
  The cost that followers report is shown apart, as `followers_cost`.
- A follower that falsely says it is not done looks just like one that is not, so `--wait` waits for
  it, unless `--tolerate` covers it. A mirror that only such nodes read is then not checked.
- A follower that keeps a part is done when it has that part of the fleet's release. One that was given `--release NAME` is done when it has NAME.
- A follower's place is its own word. Beyond the roster's zones, only the 64 most populous are shown,
  and the rest are counted as `elsewhere`.

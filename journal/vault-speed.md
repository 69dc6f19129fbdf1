# The vault at full speed

**Problem.** A peer made at most 16 requests at once, each for one piece of 240 kB. At 30 ms that is 120 MB/s, or 500 files a second.
On nginx each read was followed by a HEAD and a listing, and `seal` read one range of one file at a time.

**Roofline.** With latency L and a cap c for each connection, a range of r bytes gives r/(L + r/c). At 30 ms and 80 MB/s that is 7 MB/s
for 240 kB, 23 for 1 MB and 70 for 16 MB. So 25 Gbit/s needs about 45 connections of 16 MB, which is 720 MB asked for and far too
much to buffer. Small files need rate × L requests out, and are then bound by the processor, at about 100 µs a request.

Times here are single runs on three cores that other work was using too. *Far* adds 30 ms to each request. "Before" is 991d55c, by the outside checks, on six cores.

## Who reads neighbouring pieces
| Option | Verdict |
|---|---|
| Pieces of 16 MB | Not built. Each hop and each takeover would move 16 MB, and buffers would pass the memory limit |
| A run of pieces shares its whole order | Not built. The ceiling's bounds would count runs and not pieces, and a dead peer's work would scatter 16 times more coarsely |
| **A run shares only its first draw** | Each order is still uniform, and each peer is first exactly as often as before. Later draws are independent of the first, so the ceiling's argument is unchanged. Takeovers use short ranges |

Jobs with quorums get no runs: only one reader in dozens would gain, and their proof is best left alone.

## How much to ask for
One request streams through its pieces, so memory is a piece for each connection. The window is the rate times a short horizon. That needs no
test for "the rate has stopped rising": the window grows until a request takes the horizon, and a throttle leaves it at two. A probe that doubles
the window is needed only where one piece takes longer than the horizon.

- **Wrong guess.** A failed probe first took a quarter off the window. On modelled slow connections that gave 6.1 pieces a second of 8. It now shrinks only if the rate has fallen.
- **Tried and dropped.** With four peers on links of 500 Mbit/s, vault reads starve behind peers' traffic and the window falls to two. Keeping it at eight after a fast spell gave
  1.15, 1.23 and 1.34 floors, against 1.13, 1.13 and 1.24 without. A fixed window of three gave 1.92.
- A kill at 0.7 s and at 1.1 s of a far gigabyte made the vault serve 2.4% and 1.4% more. The peer's own count rose by 5.6% and 12.5%, since it counts a range before asking.

## What each change gained
| Change | Measured on | Without | With |
|---|---|--:|--:|
| Long ranges and the window, with pieces of 1 MB | 1 GB from far S3 | 8.8 s, 4,169 requests | 1.8 s, 130 |
| Runs of first readers, with the above | The same, to three peers | about 1,040 requests, by count | 398 |
| A lone peer starts with 16 reads, and asks file and folder together | 100 MB from far nginx | 0.72 s | 0.58 s |
| One listing confirms a folder's reads | 10,000 files, requests for each | 2.8 | 1.14 |
| Reading packs | 1,000 files from far nginx | 1.27 s | 0.93 s |
| Up to 256 requests in a listing, and the second walk at once | `plan`, 10,000 files on far nginx | 7.4 s | 1.1 s |
| Reads by a pattern, past the SDK's middleware | 10,000 files from S3, user time | 4.2 s | 2.3 s |
| `seal` reads ahead, and hashes on all cores | 1 GB far; 10,000 files | 16.1 s; 12.3 s | 1.1 s; 1.7 s |
| Small streams wait 20 ms to be confirmed together | `seal` of 10,000 files | 18,200 requests | 15,400 |
| All the packs of a crowded folder share its listings | 20,000 files in one folder | 41,006 requests, 47 MB, 5.5 s | 21,708, 85 MB, 6.6 s |
| Timers in place of goroutines, and no regular expressions | The same | | no gain beyond the noise |

Against nginx with limits, 1,000 files took 13.0 s where 5224fb4 took 18.2 under `limit_conn 4`, and 9.4 s for 15.9 under `limit_req` of 300 a second.
The refusals were 400 for 511, and 473 for 1,367.

## What a finely cut seal showed
A seal that is made for 1,000 peers has pieces of 10 to 30 kB. One peer that fetched with it from far nginx found three faults in the first design.

| Fault | Mend | Before | After |
|---|---|--:|--:|
| The core searched its list of reads once for each read, at every piece | A bit set | 1 GB in 9.3 s | 2.9 s to 3.3 s, with the next |
| Requests were admitted by their number, though small files made them short | They are admitted by their pieces | 1,000 files in 2.4 s | 2.3 s |
| The seal's table came from a local file, so every later answer seemed to have queued | Pages are not sampled, and the quickest answer is slowly forgotten | 2.3 s | 0.57 s |

## Confirming a folder at a time
The outside checks' rough patch listed each folder once at the end. Then nothing could be called saved, or passed to a peer, until the end. Confirming before
the core hears of a pack keeps every guard where it was, for one more round trip that the window hides. The shared path can only say yes, or that the file has changed; in any
other case the old HEAD and listing follow. A shared request counts only if it began after the bytes arrived, by a counter and not by the clock.

`seal` lists the tree again at its end, which could stand in for these confirmations. That was not done, as it would miss a file whose time is put back meanwhile.
The HEADs of a listing's 1,000 largest files were also kept, since they find stale caches and checksums. So each peer still makes 3,378 requests to list 10,000 files on nginx.

## Listing a store in parallel
Listing by delimiter cannot split a flat folder, so ranges begin at guessed keys. In a model with a million keys:

| Names | Requests | Round trips |
|---|--:|--:|
| In one go | 1,000 | 1,000 |
| Numbered | 1,251 | 107 |
| Hashed | 1,037 | 89 |
| Nested | 1,062 | 93 |

A listing of 16 pages or fewer is not split. Each peer pays for every LIST, and by estimate the guesses would save at most four round trips of ten.

## Redirects
Shortcuts belong to one job's reader and not to the source. An agent keeps its source for many nights, and under a seal reads are not pinned, so last night's
shortcut would have led to the old release and blamed the seal.

## An archived object
Each peer that tries to read an archived object exits. If two of three did so in turn, the third waited for them, as more than f were gone, and never learnt why. That
happened in up to half of the runs. A peer that waits with no links now asks by HEAD about the archived keys that it lacks, and stops with the same error after about 20 s.

## Still behind the rivals
The first and second of two passes; the cores were far busier in the second.

| Case | mete | Best rival | What is left |
|---|--:|--:|---|
| 1 GB from far S3 | 1.8 s; 3.0 | 1.5; 1.8 | Reading the sockets is 7% of the processor time, and the copy's file over half |
| The same, to three peers | 4.7; 11.0 | 2.6; 4.5 | The three cores were full |
| 100 MB from far nginx | 0.75; 0.63 | 0.29; 0.31 | Five round trips before the first read, and a confirmation after each 48 MiB |
| 1,000 files from far nginx | 1.7; 1.1 | 0.90; 0.74 | Half is the listing: two walks and 1,000 HEADs |
| `plan`, 10,000 files on far S3 | 1.9; 2.0 | 0.94; 1.25 | mete lists twice |
| `seal` of 10,000 files from nginx | 2.6; 2.9 | 0.17; 0.45, from a local folder | 15,000 requests take 3 processor seconds |

## The rules in detail

### Long ranges

In a large job, runs of up to 16 MiB of neighbouring pieces have the same first reader. Runs are
shortened until each peer has at least 32. Every later rank is drawn piece by piece, so the load is as even as without runs, and a dead peer's work still scatters.
A job in which any piece needs a quorum has no runs.

Authorised pieces wait in a queue, where they take no memory and are not yet counted. A request takes
the first piece and the neighbours that follow it. It fills one piece at a time, and hands each on
before it starts the next. If it fails, the remaining pieces are read singly, from the first missing
chunk. Ranges stay one piece long where each piece needs a second request, as when it is read twice
or [confirmed](what-the-vault-says.md#the-rules-in-detail).

### How much is asked for at once

| Bound | Starts at | Follows | At most |
|---|---|---|---|
| The window of pieces | 2, or up to 16 for a lone peer | What the vault delivers in eight of its latencies, but in no less than 0.1 s and no more than about 0.75 s | 768 pieces, or a quarter of a share in a fleet |
| Pieces that are being filled | The same | The window | 48 MiB |
| Requests, for reads or for a listing | 16 | It rises while answers come promptly, and falls when they queue or fail | 256 |

If a single piece takes longer than the window's time, the peer now and then tries twice as many
requests. It keeps them if the rate rises by 40%, as it does when each connection is slow, and not
when the vault throttles the reader.
Under the quorum rule the window is at least a quarter as many pieces as a quorum has readers, because
every quorum waits for its slowest reader.

A pack takes one request for each file that the peer does not have. The files are read side by side,
and each is saved even if an earlier one hangs.

### What a kill costs

A request is counted in full before it is sent, so the peer's count is never below the vault's. After
a kill or a cut connection it can be above, by up to the window. Under `--max-reads` the window
is therefore at most an eighth of the room above an even split of the data, or 4 MiB (2 to 16 pieces) if that is more.

Syncs keep whatever has arrived of an unfinished piece. When the vault is fast they skip pieces that
began less than 0.25 s ago, so that those are written only once.

### Answers that are not as asked

| The vault | The peer |
|---|---|
| Sends only the start of a range | Is charged for what was sent, and asks for the rest. For a minute it asks for no more whole chunks than fit in such an answer |
| Sends the whole file | Hangs up, counts the whole file as read, and asks again. It stops if that is ignored too, or at the fourth such answer in a job |
| Gives `Retry-After` | Waits that long, up to ten minutes, before it repeats the request |
| Says in `RateLimit`, or its older forms, that the allowance is used up | Sends that host nothing until the allowance is renewed |
| Denies one file to everyone | Stops, as [the others then do](change-found-by-others.md#the-rules-in-detail) |

### Connections

Connections are kept for a minute, or ten if they are never idle. If a request fails on a kept connection, all are
replaced, since a NAT or a firewall forgets them together.

A broken server may send an answer twice, and the copy must not confirm a later read. So a confirming request that has been made before is
followed on its connection by a twin whose `If-Match` cannot hold. The answer counts only if the twin then gets a 412. One such pair confirms all the
ranges of a file that have arrived. A new connection is still needed for each confirmation if the server redirects it or ignores `If-Match`,
for each repeated poll, and for each of several files that have the same size and mtime.

### Redirects and addresses

Once a vault has redirected a read, the other ranges of a file wait for its first to be answered.
They go straight to where that was redirected, for five minutes. If that URL
fails or answers differently, the peer asks the vault again, and after three URLs in a row that were
good only once it stops reusing them. Before `done`, it asks where each such file leads now, and stops
if that has changed. It waits five seconds for the answer, since each read was held to its version anyway.

A host's addresses are tried side by side, 250 ms apart. One that lost is tried last next time.

### Listings

A web server's folders are listed in parallel, and the second walk asks for all of them at once.

An object store gives its keys a page at a time. After 16 pages, the peer guesses keys further on and
lists up to 16 ranges side by side, for at most a quarter more requests. If the ranges do not join up
exactly, or any key is out of order, it lists the prefix again from start to end.

The measurements are in [vault-speed.md](vault-speed.md) and [vault-tail.md](vault-tail.md).

# Seats

**The problem.** A roster cannot follow an autoscaler: each join was a new job, and needed a key and a file on every node.
[docs/design/seats.md](../docs/design/protocol.md#fleets-with-no-roster) has the rules that let nodes choose members by themselves.

## Choices

- **Every node stays a follower to `verify`, `gossip` and TLS.** A seat is a flag in the budget and a number in the advisor. So no code that decides which bytes are right had to change. A wrong seal ends by the followers' rule: once one node has found it wrong, stalled nodes concede.
- **Only seated nodes may pick.** If all could, finishing would need no gossip, but 10,000 stalled followers of 64 seats could read 450 copies.
- **A round records its pieces, not only their count.** The first draft allowed new picks when the count had halved or doubled. A node that lacked 4 pieces, and then lost 5 others to a failed checksum, would have had no pick among them, for ever. Found by reading.
- **Picks by a hash of the node's key,** with no record, were rejected: a schedule that knows them can cost log P shares. **Liveness by ages,** as on a roster, comes near the patience among 10,000 nodes, where a rising counter does not. Both are argued, not tried.
- **A call that reaches the caller counts as refused.** 67 of the first 600 random nights never ended. In those that were traced, a restarted node waited for its own earlier run as a partner, and this one change mended all.

## Speed

Simulated, in nine zones: `mete-lab sim --seats --night quiet --rule crash`. Each figure is one run's slowest node, in floors. Runs that differ only in timing are up to 0.1 apart.

| | 64 seats, 180 nodes | 27 seats, 120 nodes | 9 seats, 120 nodes |
|---|--:|--:|--:|
| A roster, spread evenly | 1.17 | 1.16, 1.30 | 2.65 |
| Seats at random | 1.46, 1.36 | 2.77 | |
| And holders keep fewer links in their zone | 1.35, 1.31 | 2.13, 2.03 | 2.14 |
| And zones with few holders take seats from others | 1.35, 1.31 | 1.41, 1.35 | 2.49 |

With 128 seats, 2,000 nodes took 1.26 floors and read 1.00 copies. With a third joining and a fifth lost, they took 1.40 and read 1.25. A run with 1,000 seats did not end within nine minutes of a busy machine.

Each change of holder at first gave most exporters a new importer, which fetched everything again. Keeping a link that is over 4 s old cut the pieces between regions from 3.4 copies to 2.4, among 800 nodes with that churn.
Gossip about seats adds to that, whatever the size of the data: 24 MB between regions when quiet, and 43 MB with churn.

A trace showed the cause: pieces reached a region's importer by 7 s, and its other zones at 35 to 48 s, because the export was one of fourteen links on that uplink. That is still what keeps seats behind a roster.

These gained nothing: asking other zones for nothing in the first 5 s (1.35 and 1.36, for 1.36 and 1.28); passing on what an importer was offered rather than what it fetched (1.36 and 1.29); and feeding zones of under three or four holders from outside (1.98 to 2.10, for 2.13 and 2.03).

Real processes, before the last two rows: in the outside checks, 201 nodes with 128 seats, a third late and a fifth killed, took 1.29 floors and read 1.04 copies. 3.41 copies crossed between regions, where 2 would do.
With all but two paused for 40 s, the worst node read 1.65 shares.

A crowd of 250 real processes once read 3.37 copies, which looked like seats being taken from slow holders. In fact its `--join` lists made three groups that shared no address. With lists that overlap it read 1.12.

## Answers to beats crowded out a thin downlink

Two of 6,000 nights had not ended after 15 minutes: `mete-lab sim --seats --followers 12`, seeds 530002066 and 530002284.
In each, a holder with a downlink of 2 kB/s outlasted its neighbours. It sent ten beats a second, and finished neighbours answered with
every seat's counter. With heartbeats and partners' calls, that filled the link. Messages queued for up to 30 s, visits ran out of time,
and only 17 and 31 pieces came in the last five minutes or so. The halving rule had no part in it.

| The slowest node is done after | 530002066 | 530002284 |
|---|--:|--:|
| The answer has only the copies' counter (chosen) | 5:54 | 10:17 |
| No beat goes to a finished neighbour that owes an answer | 7:10 | 9:24 |
| Both | 3:35 | 9:11 |

The short answer is the same size for any number of seats, and loses nothing, since no seat falls vacant while that counter rises.
Waiting for answers could make a living copy seem gone whenever a round trip is longer than the patience.

Three costs still do not yield to a thin link: beats from neighbours that have not finished, which reach about 8 kB/s in a large table;
heartbeats, of which the second night's holder had 31 links' worth; and each finished partner's call every 5 s. A still thinner link can be starved by those.
[A later change](seat-gossip.md) mended the first and the last.

## Exports in both directions

The explanation under [Speed](#speed) was wrong. Counting each holder's pieces by destination showed that many sent half as much to other zones as a member of a roster did, and that a tenth of the pieces
reached some zones only after 40 s, when those went hungry. Two holders often choose each other as importers. The second would not dial a node that it was already in touch with,
and exported only on links that it had dialled. It now uses either kind.

| The slowest node, in floors; four seeds unless one is given | Before | Now | A roster |
|---|--:|--:|--:|
| 64 seats, 180 nodes | 1.25 to 1.31 | 1.18 to 1.20 | 1.10 |
| 27 seats, 120 nodes | 1.42 to 1.63 | 1.23 to 1.27 | |
| 27 seats, 72 nodes | 1.37 to 1.58 | 1.16 to 1.35 | |
| 18 seats, 90 nodes | | 1.45 to 1.48 | |
| 9 seats, 90 nodes | | 1.76 to 2.38 | |

A zone's only holder must send 1.9 copies: one into its zone, and its exports. To do better, followers would have to import.

Tried again on top of that, and not kept:

- Passing on what an importer was offered changed nothing.
- A holder that deals its pieces among its followers, and calls itself thin, as a member of a roster does. With 18 seats that gave 1.28 to 1.46, and with 27 seats and churn 1.28 to 1.51, for 1.41 to 1.63.
  But the quiet nights of 27 among 72 went to 1.31 to 1.51. It is one line: set `dependent` on a holder's links to its zone's followers.
- Two links in the zone for such a holder (2.10 to 2.29 with 9 seats), and feeding small zones from outside (the same range).

## The rules in detail

### Taking a seat

1. Once a neighbour has sent its table of seats, a node that lacks data takes a vacant one at random.
   It floods the seat, a term one higher than the last holder's, the time, its address and its place.
   If N is 1, it waits at most 2 s for a neighbour.
2. The higher term wins, and within a term the earlier time. Clocks only break ties, so they may be
   wrong. The loser tries another seat. A node reads once it has sat for half a second. Where
   word travels slowly it waits eight round trips, or twice as long as word of a rival has taken, up to half of `--patience`.
3. Each holder raises a counter, and nodes ask their neighbours for the counters in turn. A seat is vacant if its counter has stood still
   for `--patience`, and at least 2 s. A slow vault therefore unseats nobody. A node to which most seats are silent
   may only be badly informed, so it waits up to twice as long.
   A node that cannot read neither takes a seat nor raises its counter. That is so at `--max-reads`, or once its reads
   have brought no chunk for a minute, or for `--patience` if that is longer. It keeps its seat until another takes it.
4. Nodes with a whole copy raise one more counter, and answer with it alone. While that rises, no seat falls vacant and nobody spends credit.
5. In a job's first few seconds, zones with under eight holders take seats from those that have most.

Seats are not saved, and need no agreement. Two holders of one seat cost reads, and none costs time.

A node is sent only the gossip that it asks for. Its first question on a link has digests of its
table, so the answer has only the parts that differ. A node whose downlink is full asks its
neighbours not to flood it, and spends about a quarter of its time waiting for answers.

Nodes that enter by different `--join` addresses can form islands, each of which fills every seat.
Every call therefore carries a sample of the caller's table, and a callee keeps the link if most of
the holders differ. A node that others enter by also calls each of its own `--join` addresses, if
there are at most eight, until it has reached them. A node that cannot find its fleet asks a node of
`--join` every five seconds whom it has met, which works even if that one has not begun the job.

A node whose table has too few live holders to finish, and no whole copy, calls one of the other nodes that it has met each second. A finished node
repeats its introductions when it loses a node that had accepted one. [Both let a restarted node of `--join` find its fleet.](unsteady-fleet-tests.md)

A node of `--join` need not sync every dataset. For up to 256 that it lacks, it notes who has introduced itself, and refers
later callers to them, `mete status` and `mete sync` too. It must have some dataset under the same secret.

### The bill

A node has 1.25 shares of credit for the job, however often it moves. Beyond that it may read only by
the **halving rule**, which takes the gate's place:

> A seated node that has stalled for 30 s, and lacks L pieces, may read ⌈(L+40)/N⌉ of them, picked at
> random and recorded on disk. It may pick among those pieces again once it lacks at most half of them.

So under any schedule, a node with no `--overdraft` reads at most about 3.25 shares and
(1 + 40/N)·log₂ P pieces, of P in all. `mete plan --members M` prints the exact ceiling. Pieces that
the disk loses, or whose file fails its checksum, come on top. A node that has never reported the
role `member` reads no data.

Nodes that start from an image of one disk have the same picks on record. So picks have a random name, which a
host tells each visitor. A visitor that hears its own is a clone, or has been cloned, and begins with the credit and
picks of a new node. Such a node has a second ceiling, though `--max-reads` still counts the reads on the image.
A restart brings nothing new. Under a new `--members`, a node that has spent its credit reads again only once it has reached N members.

The fleet reads at most k times that. With m far below k, each side of a partition can fill the seats
and read a copy. A larger m, or a roster, bounds that.

### Leaving

A holder's partners are all whom it has seen in the 32 seats around its own. When it has finished it
calls each, and keeps the call open until that one has too. It repeats a failed call every 5 s. A partner whose port has refused for 30 s is gone.
Another program or fleet at its address counts as a refusal.
One refusal is enough if this node has lost its seat, or the partner lost its own within 5 s. A
silent one may be paused, so it is waited for without end: give `get` a `--linger` or `--timeout` where
machines can vanish.

Every node also stays for its neighbours [as for followers](followers.md#the-rules-in-detail).
Nobody waits for a node that has never been seen. If it comes after all have left, it waits until N
nodes are there, and they read the data again. Agents never leave.

# The list of files travels like data

**The problem.** Each node bought a release's whole list of files before its job began. With 800 agents and 10,000 files that doubled a first night's bill, and a rollback cost 0.8 copies.
The trailer has the list's hash, so no trust is needed to take the list from a peer. The difficulty is to find the one node that buys it, before there is a job, among nodes that see a release up to 1.5 s apart.

## Options

| Option | Verdict |
|---|---|
| Chosen readers, by a hash of the seal | Rejected on paper. The chosen node may not have seen the release, and all would wait for it. Waking it costs a pointer, a trailer and the list in turn, at each level of a tree. |
| Ask whoever sent the notification | Rejected on paper. That node is in another region two times in three, which adds three crossings for each node. `get` has no notifications, and two nodes that notify each other would wait for each other. |
| Ask nodes at random, and buy after a random wait | Kept as the fallback only. The first buyer is late by the whole wait, and the spread takes one round for each doubling. |
| Meeting points | Chosen. Any node with an open port can note who asks for a hash, and name the earlier askers to the later ones. It need not have seen the release. The earliest node buys, and nobody waits on the common path. |
| Split the list among several buyers, and relay it while it arrives | Not built. It needs a hash for each block in the trailer, which should stay within one chunk. See the limits below. |

A node goes through widening circles: a group of 24 in its region, its region, and the whole fleet. With no roster it asks the addresses of `--join`.
It only ever waits for a node that came earlier to the same meeting point, and never goes back, so honest nodes cannot wait in a ring.
The first design shared one queue among a node's circles, and allowed such a ring between two regions. Queues are now kept by circle.

One timer bounds every fault. A fixed timeout would make all nodes buy at once when the vault is merely slow, so each draws its own, such that the number of buyers doubles in each time that a purchase should take.

## Measurements

These are 800 nodes in three regions, on the network in memory and in fake time. All begin at once. The section has 100 chunks, which take the vault 0.2 s. Before, every case cost 800 purchases.
Each case was played three times, with the faulty nodes drawn anew.

| Case | Slowest node, s | Purchases |
|---|---|---|
| A roster | 0.21 | 3, one in each region |
| `--join`, three addresses | 0.21 | 1 |
| 240 nodes are paused | 1.5 to 4.9 | 1 to 3 |
| 300 liars send forged bytes | 0.23 | 3 |
| 300 liars are silent | 2.9 to 3.8 | 1 to 2 |
| 300 liars promise the section for ever | 7.8 to 9.8 | 1 |
| 300 liars send a byte a second | 16 to 32 | 1 to 32 |
| 300 liars tell every caller that it is the first | 0.21 | 3 to 61 |

These are real processes on one machine, in chunks of seals for the whole fleet.

| Case | Chunks |
|---|---|
| 24 agents and 3,000 files: a first night, a night with 1% changed, a rollback | 44, 24, 0 |
| 60 `get`s that start together, with a list of 30 chunks: a roster in three regions | 91 to 121 |
| The same with one address to join, whose node starts first, or last | 91, 91 |

Two first versions failed with `--join`. Nodes bought at once if no meeting point answered, so a node to join that was slow or started last would have had all of them buy. They now call again, for three seconds if its port is closed.
And the node at the only address did not count itself as an answer, so it waited out its patience while all the others waited for it.

## The history

A change had only 32 bits of XXH3, which a liar can match. Forged hints cannot change a copy, but they would spread and raise the bill. So each change now has 16 bytes of SHA-256 too, and one without is not taken from peers.
Since a fleet now buys the history about three times and not once for each node, a seal has the table's patch whenever that is under a sixth of the table. It used to need less than 1/1,600 of it for 800 nodes.
The history's head used to be a quarter of a chunk. It now fills whatever the trailer's last chunk has left.

With 10,060 files, 300 MB and 1% changed, a change has 7.9 kB for the list, 5.0 kB for the table and 0.1 kB of runs. The trailer's chunk holds 9.4 kB of that, so one more chunk travels between the nodes.

## What it cost, and what is left

The waits below were [shortened afterwards](sections-wait.md).

- `get` opens its port before its job begins, if it has a section to fetch.
- A node whose peers are all silent waits 8 s before it buys, or up to 20 s if they are in other regions or are addresses of `--join`. One that waits for a stalled buyer, or for a liar that promises the section, waits about two purchases' time.
- Each kept version keeps its list, at about 25 bytes a file.
- One node buys the whole list, at one reader's pace, and each level of the tree has all of it before the next gets any. A million files take 50 s at 50 chunks a second, as they did for every node before.
- The job waits for the whole history, even where the trailer's chunk has the list's patch. Fetching the rest while the list is decoded would save a node with no roster one or two calls, or about 0.4 s between regions. It was not built.
- With no roster, every node calls an address of `--join`, which answers 512 calls at once and then 250 a second.
- The list goes to the disk as it arrives, but is still judged, patched and decoded in memory.
- Liars that tell every caller that it is the first raise the number of purchases, as the table shows. No node buys a section more than once.

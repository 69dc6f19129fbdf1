# Slow members, and when to read

*This stands. [The design](../docs/design/scheduling.md#uneven-fleets) has the rules.* Runs are the outside checks', on a busy machine. Each figure is one run.

## The problem
On `mixed-speeds`, links differ tenfold, and the fast peers took 4.1 to 4.5 floors at 991d55c. They waited for the slow ones to read their shares and send them out.

| Option | Why not |
|---|---|
| A slow member lets itself be suspected, as a thin uplink does | It takes 2 s, is all or nothing, and five suspects of nine look like a partition |
| Fast members take reads from the far end of a slow one's list | They would need to agree on who is slow, or read pieces twice |
| **The slow member hands batches to faster neighbours** | |

Only the last was built. An even fleet sends no message for it, and the fleet still reads 1.00 copies.

| Change, on top of those above it; rates and data divided by four | Worst floors |
|---|--:|
| Delegation | 1.94, 1.87 |
| Reads spread over the job, and fewer [lanes](lanes.md) | 1.91 |
| A slow member narrows its requests while it reads. One piece from the vault had taken 1.7 s beside them | 1.60, 1.76 |
| It sends each piece to one relay, and a piece is drawn evenly from a run | 1.62, 1.67, 1.44 |
| A plain offer no longer follows the relay's fresh one, which took that back | 1.16, 1.37, 1.19 |
| The same, without relays | 1.72 |

The fault in the offers was old, and had cost thin uplinks a few seconds at the end. At full size on a fresh machine the night took 1.17.

With two of eight disks held to 30 MB/s by a sleep, on links of 125, the fast peers took 1.47 floors. The slow ones had stopped yielding when their last read ended, and their last pieces waited behind their own writes.
Yielding until those are out gave 1.15. The slow two took 26.8 s, where writing alone takes 26.6.

On a swamped machine a test of 2 MB saw peers read 16 to 36% over their forecast, probably by delegation. A lead must now be 16 MiB, or 2 MiB and 5 s old,
and show in two heartbeats. A long `--patience` is waited out first.
A member whose link has queues of ten seconds hears of its neighbours' pace too late to gain much. Under the checksum and quorum rules nothing is delegated, as it matters who signs.

## Spreading the reads
Four peers in three regions read their shares in the first third of the job, while the uplinks idled. Two of them must send one whole copy each, so they never made that up.
With a schedule, and regions taking turns at importers, `ten-gigabit` at a fifth of its size went from 1.20 and 1.31 floors to 1.18 and 1.14. At full size it still took 1.30 on a fresh machine, where the relay, which ignores regions, takes 1.07.
Chaining exports through a third region would even the uplinks out, and was not built.

In one zone neither the schedule nor going abreast gained time on full links. They are for the disk. Of 3.1 GB that each of four peers served, 1.9 to 4.3 was read back from it, counting any repeat of the last pass.
Received pieces pushed a peer's own out of memory, though only those are wanted. Keeping those longer gave 1.0 to 2.3, with one peer at 5.6.
Waiting for the neighbours to ask gave 0.4 to 1.4, against 0.7 to 2.4 beside it.

## The rules for uneven fleets that grew from this

### What a node measures

Each heartbeat carries these, and goes out five times a second while speeds differ.

| Measure | How it is found |
|---|---|
| Downlink | The best recent rate of bytes from neighbours and the vault. It sinks within seconds if the link slows down |
| Queues | The least delay that heartbeats show over all links, each way. A node's own queue delays every link, and a neighbour's only one |
| Full | The downlink has had a queue at its best rate. Until then the node may only be short of supply, and nobody treats it as slow |
| Uplink | It is taken to match the downlink, until it has had a queue at a much lower rate. It is then **narrow** |
| Due | How long the member needs to get its remaining reads out, by its rates from the vault and to its neighbours |

One speed counts as higher than another from 1.4 times. A node keeps its limits in memory, and in
`note-speeds` in the state folder, and starts the next job from them.

### Fast nodes find each other

The rings ignore speed, so members introduce their fastest neighbours to each other. A member adds up
to twelve links, until four neighbours are as fast as it is and their uplinks together cover its
downlink five times. A slow member adds one link to a faster one. An exporter moves to a faster
importer when it hears of one.

Where peers may lie the rings also ignore racks. A member then adds two rings within its rack, so that
much of its traffic stays off the rack's uplink, and keeps all its other neighbours.

### Faster neighbours are served first

While a faster neighbour is asking for pieces, slower ones get what it leaves of 92% of the uplink.
They have more time, and catch up once the fast nodes are done. Two kinds of piece never wait behind
others: exports, and pieces that a member deals to its followers.

### Queues stay short

A queue in one direction delays the requests and acknowledgements on which the other depends.

- A node with a narrow uplink sends below what the uplink carries, so that its own download runs at full speed.
- A slower node narrows its windows while its downlink has a queue, and asks on fewer links. So does any node whose equal is falling behind.
- A member whose reads are behind does the same, until the vault has the whole downlink.
- Links to other regions get smaller windows while the downlink has a queue of over 30 ms.

### Reads leave their reader in time

The **horizon** is the time until the fastest node is four fifths done. Every piece should have left
its reader by then.

A member with a faster neighbour offers each of its reads to one such **carrier**, which sends it on
to other neighbours and regions. If that takes half of the horizon, or the member's disk is its
limit, neighbours ask it for nothing else unless they starve.

Under the crash and seal rules, a member that is due after the horizon **delegates** reads, in small
batches, to any neighbour that is due earlier, in any region.

- A neighbour refuses if it would be later than the member that asks, or if its credit would not also cover its own duties.
  It may hand reads on in turn.
- A neighbour says that it is due later as its credit runs out, so the last credit goes to the latest members.
- A member whose disk is busy delegates only once it holds under half of what a neighbour does.
- In the last quarter of the job, a member that is very late also delegates reads that are under way, and pieces that it has not been able to send. Only these are paid for twice.
- A batch is taken back if the helper becomes suspect, or if nobody offers the pieces soon after the horizon.
- Whatever `--patience` has over its default is waited first.

Under the checksum and quorum rules it matters who reads a piece, so reads stay where they are. The other rules on this page still apply.

### Liars

A neighbour counts as faster only if it has delivered pieces or was dialled by this node, and has kept
its offers. A member delegates only to a neighbour that it dialled and that has delivered, and reads at
most a quarter of a share for others. Members ignore what followers say of their speeds. A liar that
misreports its speed can therefore cost time, and can shed its own reads, but cannot raise any
member's ceiling.

### Limits

- Credit bounds how many reads can move. Where a few fast members would have to read nearly everything, they wait for the slow ones.
- A thin uplink takes a second or two to find, in a node's first job.
- Followers add no links for speed, and fast followers do not look for each other.

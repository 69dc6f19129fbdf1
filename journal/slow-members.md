# Slow members, and when to read

*This stands. [The design](../docs/design/speeds.md) has the rules.* Runs are the outside checks', on a busy machine. Each figure is one run.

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

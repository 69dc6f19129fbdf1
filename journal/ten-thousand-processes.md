# Ten thousand real processes

## The question

One machine holds 2,000 processes, and there a fleet with no roster held together. The simulator says the same of 10,000, but it has no handshakes, sockets or
processors. Does a real fleet of 10,000 find its members, read about one copy and finish, across three regions with long links, while a third come late, a fifth are killed,
a tenth are paused and one region is cut off? Does a node's memory stay what it was among 2,000, and can `mete status` still sum them up?

A process needs 20 to 38 MiB, so 667 nearly fill a machine with 8 cores and 32 GiB. Fifteen of those, five in each region, are the fewest that can answer.

## The runs

`bench/crowd.sh` ran on all fifteen, with 2 MB of data, 64 seats, and round trips of 60, 80 and 140 ms between the regions. The vault's throttle alone makes the members' reads take about 16 s.
The processors were 80 to 100% busy throughout, so the times say little about mete.

| Build | `--join` lists | One region cut off | Exact copies | Slowest | Copies read | Nodes that read |
|---|---|---|--:|--:|--:|--:|
| 3ef53098 | Three | For 15 s | 8,004 of 8,004 | 56 s | 2.19 | 326 |
| 3ef53098 | Three | No | 8,004 of 8,004 | 57 s | 2.07 | 232 |
| 27b45039 | Three | No | 8,004 of 8,004 | 56 s | 2.26 | 299 |
| 27b45039 | Three | For 15 s | 8,004 of 8,004 | 62 s | 1.69 | 223 |
| 5cf6d305 | One, of 64 nodes | No | 8,004 of 8,004 | 59 s | 1.72 | 273 |
| 5cf6d305 | One, of 64 nodes | For 15 s | 8,004 of 8,004 | 62 s | 1.64 | 210 |

**Every run read more than the 1.5 copies that we aim for with failures.** The script gave each region its own three addresses to join by, so the fleet began as three islands.
In the first runs one of them filled all 64 seats, and read nearly a whole copy in the 15 s before it met the rest. With 27b45039 the islands merged within 8 s, but the bill moved no more than it does from run to run.
The last two runs changed both the list and the build, which mends an export that was never made, so they do not say what either gained. We guess that the rest comes from starved processors, which make live readers look slow. That was not shown.

A node's peak memory was 35 MiB at the median, as among 2,000. Most of that is the shared program: 534 nodes used 7 GiB, so memory would have allowed fewer machines, though the processors would not.
`mete status` found all 8,004 in 4 s.

## After the seats' waits followed the round trip

On starved processors, rivals for a seat read before word of each other came. With ebfbb7b6, 2,000 processes on one loaded machine read 1.19 copies. Does that hold among 10,000, where word also has long links to cross?

The machines and the faults were as above, and the build was 684fc557.

| `--join` lists | One region cut off | Exact copies | Slowest | Copies read |
|---|---|--:|--:|--:|
| One, of 64 nodes | No | 8,004 of 8,004 | 74 s | 1.26 |
| One, of 64 nodes | From 15 to 30 s | 8,004 of 8,004 | 68 s | 1.60 |
| Three | From 15 to 30 s | 8,004 of 8,004 | 73 s | 1.69 |

Without a partition the bill fell from 1.72 copies to 1.26. With one it did not move, and **stays over 1.5.** We take the cause to be that each side fills the other's seats and reads on, since it cannot tell a cut from
a loss. We did not trace it. All three runs were 6 to 15 s slower than before. The longer waits for a seat may explain that, but so may the different machines.

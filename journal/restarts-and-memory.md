# Restarts, and memory in bytes

5 January 2027. A restart offers what it had at once, and hashes it meanwhile. Every buffer of a piece's size is bounded in bytes. This stands.

## Restarts

A restart queued a load for every piece, and offered each only after it. Any other load waited behind them all, even the seal's
table, without which no missing piece can be taken. At 1 TB that is a quarter of an hour on a good disk.

The hashing cannot be skipped. An unfinished file has no stamp, so nothing says that no other program wrote to it, and the digest needs its bytes.
But it need not come first. Recovered pieces now count as held, and three things wait for their hash: the running checksum, which would take rot for a
forgery; the sending of that piece, or a spoilt disk would lose the peer its neighbours; and `done`.

One peer was killed with 5.6 GB of a sealed 8 GB, and started with a cold cache on a very busy machine. Its first report, after a second, said 71%. It
fetched from then on, and was done after 18 s.

## Memory

The first night of a 40 GB tree had once peaked at 347 MiB, and nobody knew why. We ran four peers on the start of a 1 TB job, with a vault
300 ms away, and kept the heap's profile at its highest. They reached **825 to 1,075 MiB.**

Three quarters of it was *parts*, the beginnings of reads that each sync makes durable. Sixteen reads of 8 MB were copied, and then framed in one
growing slice. That slowed the sync, so that more reads were called off and kept before the next. The same in 640 KB pieces is the likely cause
of the 347, though we did not profile that night. Making the soft limit on the heap lower would have done nothing: all of it was live.

| What | Now |
|---|---|
| Parts | Share the read's buffer, and are logged 256 KiB at a time. Those of abandoned reads stop at 16 MiB |
| Reads from the vault | 16 MiB or two pieces, and one more on its way to the disk |
| Reading back, and hashing | Two pools of 16 MiB. A `sync.Pool` makes a buffer for each caller |
| A recipe's windows | One piece and 2 MiB more, not three pieces |
| The digest's values | 16 MiB at most, by larger blocks |
| Checksums that wait | A queue. A goroutine for each of 50,000 files took 200 MB of stacks, and the peer 335 MiB; now 207 |

With 8 MB pieces and 45 MB of ballast for the tables of 1 TB, four peers then still took 217 to 249 MiB. A read gave up its place before its piece was
written, so a slow disk let them pile up. With that counted, and the soft limit at 180 MiB, they took 187 to 192 on a first night and 190 to 196 on one of recipes.
The 40 GB tree's first night took 204.

Reusing the reads' buffers would spare the collector, and was not done: a part shares its buffer, and a stale one would be taken for the vault's bytes.
The price of the bound is that a peer reads only two 8 MB pieces at once, so 160 MB/s at most from a vault 100 ms away.

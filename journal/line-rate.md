# Ten gigabits

*5 January 2027. A few workers store the long pieces of any link. Writes to a file stay `pwrite`, in
turn. A large file on tmpfs asks for huge pages. This stands, but the limit on processor time is still missed.*

Runs are of the outside harness's `ten-gigabit`: four peers in three regions, four threads each, 6 GB
on tmpfs. The floor is 4.8 s. The limits are 1.25 floors plus half a second, and 3 core-seconds a
gigabyte. Each row is one run on an idle machine of 32 cores, unless it gives more.

| | Median, worst | Core-s per GB |
|---|---|--:|
| As it was | 1.69, 2.07; 1.70, 2.05 | 3.6; 3.7 |
| Workers | 1.41, 1.60 | 3.4 |
| and the writer yields to the next | 1.33, 1.52 | 3.5 |
| and huge pages | 1.25, 1.45; 1.28, 1.44 | 3.2; 3.2 |
| and importers take turns, and 32 reads of the vault at once | 1.30, 1.30; 1.35, 1.36 | 3.4; 3.5 |
| and pieces of 1.2 MB, and huge pages one stretch at a time | 1.29, 1.29; 1.38, 1.38; 1.33, 1.34 | 3.5; 3.7; 3.6 |

The first row, the next three, the fifth and the sixth were on four different machines. So the last step
is not shown to be a gain: the larger pieces won their own race (below), and the other change may have cost as much.
[performance.md](../docs/performance.md#fast-links) has where it stands now.

## One link, one core

A link's reader decrypted a piece, hashed it, wrote it, read it back and fed the digest, in turn.
Over half of that needs no socket. So the reader hands a whole piece to one of eight workers. If all
are busy it does the work itself. It never waits for another link, a slow disk still slows the
sender, and the memory is that of the frames, which was bounded already. Pieces of one link may now
overtake each other, which the swarm has always allowed.

## One file, one lock

The kernel lets one writer into a file at a time. A mapping gets round that, so we raced five ways
(`bench/writes`), with pieces of 300 KB in random order, each read back.

| GB/s, and core-seconds a GB, with four threads | tmpfs | ext4 |
|---|---|---|
| `pwrite` | 0.95, 2.3 | 1.51, 1.6 |
| **`pwrite`, in turn** | 0.93, 1.4 | 1.29, 1.0 |
| A mapping for each piece | 0.45, 3.5 | 0.42, 5.4 |
| `pwrite` if the file is free, else that | 1.22, 1.8 | 0.88, 3.2 |
| One mapping, kept | 2.32, 1.7 | 0.26, 14.4 |

Those are single runs of that program's first draft, on a busy machine.

We kept `pwrite`. A mapping wins only on tmpfs, only if it is kept, and the whole file then counts
as the process's memory. On ext4 it is several times worse. `O_DIRECT` had [lost before](processor-cost.md).

Taking turns had a cost that we had not seen. Go runs the next writer on the thread that let go of
the lock, and that thread went on to read its piece back, so the file stood idle. Now it yields.

What made tmpfs dear was not the copy but its pages of 4 KiB: writing and reading them was 37% of a
peer's time. `MADV_COLLAPSE` gives a file huge pages whatever the mount says. In that draft it
took eight threads from 1.0 to 3.2 GB/s, and from 1.5 core-seconds a gigabyte to 0.4. But the first
time, on a machine whose memory was in fragments, it took 3.4. So a file stops asking once it has lost
half a second. It is done only for files over 256 MiB, 32 MiB at a time, and never on a real disk.
Several stretches at once took a peer past its bound on memory, since each counts while it is mapped.

## What was not the processor

A log of each peer's progress showed three more limits.

- **One importer.** The two regions of one peer both exported to the first peer of the third. Its
  uplink carried 1.25 copies, so no run could have beaten 1.25 floors. Regions now take turns.
- **The vault.** Sixteen reads of 300 KB, each 10 ms late, bring just the 310 MB/s that were needed. It is now 32, within the same 16 MiB.
- **The checksum's order.** Imports were fetched at random, so a peer with a backlog had holes near
  the start of the file, and hashed all of it at the end: 2.83 floors. Fetched in order, they gave 1.44.

## Processor time

With four threads a peer is now bound by them. Of its time, about a third is the kernel's network, with
the harness's router and shapers in it; a fifth TLS and its copies; a fifth the file; and a tenth the
digest's BLAKE3. The core is 3%. These were raced as two fleets at once on a busy machine, twice each:

| Trial | Processor time | |
|---|---|---|
| Writes of 128 KiB to the socket, not 512 | 0, +2% | |
| No workers | -1%, -4% | they stay, for the time |
| `GOGC=800` | -1%, -3% | not worth the memory |
| Pieces of 1.2 MB, not 300 KB | -5%, -9% | kept, where each peer still gets a thousand |

**Wrong guesses.** We expected `mmap` to be the answer, as a bare relay had doubled its speed with
it; that relay wrote to tmpfs. And we expected the core's lock to matter. It never showed.

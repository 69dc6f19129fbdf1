# Large files bypass the page cache

## The problem

With four peers on links of 25 Gbit/s and ext4 on loop devices, mete took 3.1 times as long as a bare relay that also encrypts,
hashes, syncs and reads back, and 2.4 times its processor time. The outside checks had profiled it: the page cache took 3.0 of 7.1
core-seconds per GB, and 83% of all waiting for locks was for one file's write lock. A direct write of 1 MiB costs 0.13 core-seconds
per GB, and a direct read 0.09.

## What was built

- Pieces pass through 48 MiB of slots that are mapped outside Go's heap. A slot is named by the piece and the store's version of it,
  so nothing has to invalidate it. A caller who doubts a piece reads the file, and empties the slot.
- Only ext4 and XFS take this path, and only for jobs too large to cache. A read or write that gets `EINVAL` turns it off for that file.
- `memfs` always takes it, with blocks of 24 bytes, so the store's crash tests and the simulator rewrite edge blocks too.

## Pieces are not aligned to blocks

| Option | Outcome |
|---|---|
| Write the middle directly, and the edges through the cache | Not built. A buffered write takes the inode's lock exclusively, and so waits for every direct write |
| Read the two edge blocks, and write all in one call | Good on Linux 7.3. **On 6.18 it held a peer to 480 MB/s:** 7.3 to 8.4 s where the relay took 2.7 to 2.9 |
| The same, but an edge block that a neighbour has written gets a call of its own | 4.0 to 4.2 s on 6.18, beside the relay's 2.8 to 3.1. But a piece took up to five calls in turn |
| The same, but the first writer of an edge leaves it in memory, and fresh blocks go first | Chosen: two writes a piece on average, and no read that reaches the device. With all processors busy it gained nothing (3.94 and 4.01 s, against 3.99 and 4.01). It is kept for disks that charge for each request |

On 6.18, ext4 shares the inode's lock only for a direct write that lies in one extent of one state. A piece whose edge block a
neighbour had written covered both written and reserved blocks, so nearly every write locked out all other reads and writes.
About ten threads a peer sat in `ext4_file_write_iter` and `ext4_file_read_iter`.

That is also the "fixed 3 s" which the prototype lost on freshly started machines: those ran 6.18. It was no fixed stall. Our guesses
were a sync of a parent folder on another disk, and the first touch of huge pages. Both were wrong. The store has stopped syncing folders
above its mount point all the same, as nothing needs that.

The file's last block is written through the cache, since a whole block would make the file longer.

## Go's processors

A thread in a system call keeps its processor for a while. With 8 processors a peer, 12 gained no time and cost 15% more processor
time. With 2, a peer used only 1.6 cores. Four peers in three regions at 5.9 Gbit/s, 3 GB, where the relay took 4.3 s and 2.45 core-seconds per GB:

| Option | Seconds | Core-seconds per GB |
|---|--:|--:|
| Nothing | 5.4 to 6.0 | 2.6 to 2.7 |
| Four more processors | 4.8, 5.3 | 3.1, 3.3 |
| Hand the processor over before each direct call, through the runtime's unexported `entersyscallblock` | 5.1, 5.2 | 2.8, 3.1 |
| Half as many again, up to 8, while the disk moves 400 MB/s. Chosen, and measured together with an earlier start of the last pass | 5.0 to 5.2 | 2.8 to 3.0 |

So a busy peer may exceed its `GOMAXPROCS`, which the relay does not. `--nice 0` turns that off.

## The checksum rule

A file's SHA-256 is serial, and its thread also read each piece and hashed it a second time for its root. Now other goroutines read up
to eight pieces ahead, and compare them by the XXH3 that was taken on arrival. As many files are hashed at once as there are cores.

## Figures

Three peers on loopback with 1.5 GB, on seven busy cores; single runs, in seconds. "After" also has that day's changes to links, reads
from the vault and the size of pieces. Every copy of the single file matched `b3sum`.

| Disk | First night: before | After | No change: before | After |
|---|--:|--:|--:|--:|
| ext4 | 9.1 | 3.6 | 4.4 | 0.6 |
| XFS | 29.4 | 4.1 | 2.7 | 0.7 |
| ext4 with `data=journal`, which has no direct I/O | 19.3 | 12.9 | 5.6 | 2.2 |
| FUSE (bindfs) | 27.3 | 19.6 | 3.9 | 1.7 |
| tmpfs | 5.8 | 5.5 | 1.5 | 0.9 |
| ext4, checksum rule, one file | 10.2 | 4.0 | | |
| ext4, checksum rule, 12 files | 8.1 | 3.9 | | |

On ext4 and XFS none of the copy is left in the page cache, where 268 MB was. NFS was not tried.

- **Line rate.** Four peers at 25 Gbit/s on 32 idle cores take 1.26 times the relay's time and 1.20 times its processor time. The goal was
  1.1 and 1.0. A peer receives 1.6 GB/s until the last pass begins, and 1.1 after. Copying into and out of the slots is 5% of the processor time.
- **A disk held to 125 MB/s each way.** Four peers took 23.5 s for 1.5 GB, where one write and one read take 24. Each read 1.44 copies, so if
  reads and writes shared one limit it would be 1.23 times that floor. A night with no change took 12.1 s, down from 24.1.
- **Deep.** One peer took one file of 3 TB, of generated data on a disk that discards, in 384 MiB
  (`go test ./internal/node -run Discards -deep-bytes 3000000000000`). Steps averaged 25 µs throughout, and 18 of 785,000 took over 0.1 s on a
  swamped machine. Three peers in one process, in their first 10 s, took 310 MiB each. About 250 bytes a piece do grow with the data, and so does the first tick.
- **Memory with pieces of 8 MiB.** The slots took three peers to peaks of 225 to 278 MiB, against a bound of 256. Three slots in place of five, and framing
  unfinished reads one at a time, gave 190 to 256. With the heap's limit also counting what is mapped, 196 to 238 (six runs each). The figures above are from before that.

## The rules in detail

### How pieces are written

| Where | How |
|---|---|
| ext4 or XFS, for files of 4 MiB or more, in a job of over 256 MiB with pieces of 256 KiB to 12 MiB | Direct I/O, through up to 80 MiB of buffers from which recent pieces are also served. The page cache is not used |
| Anywhere else, or if the disk refuses direct I/O | Through the page cache. mete evicts all but the last 256 MiB that it has synced or served |

A piece from a neighbour is decrypted straight into the buffer from which the disk takes it. mete
uses more of the buffers only while neighbours are waiting for the pieces in them, or ask for pieces
that have left them. A peer whose disk is its bottleneck asks first for the pieces that its
neighbours offered last, since those are still in memory.

### Tripwires

Before the pass reads a file, it lays a **tripwire** on it, which detects writes by other programs.
If one trips, mete reads that file again, warns of any wrong piece and fetches it from peers. It
checks the tripwires before it publishes the copy, and once more before it reports `done`.

| File | Tripwire | The pass may read it |
|---|---|---|
| 4 MiB or more, on a local disk under Linux | An inotify watch that mete's own writes bypass | While it is still arriving |
| Any other | Its inode, size and times | Once it is whole |

No watch is available on macOS, on network and FUSE disks, or when the user has run out of inotify
instances or watches. `lsof` shows a watched file as `N.alias.tmp (deleted)`, which is the second
name through which mete writes it.

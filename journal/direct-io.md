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
| The same, but an edge block that a neighbour has written gets a call of its own | Chosen. 4.0 to 4.2 s on 6.18, beside the relay's 2.8 to 3.1 |

On 6.18, ext4 shares the inode's lock only for a direct write that lies in one extent of one state. A piece whose edge block a
neighbour had written covered both written and reserved blocks, so nearly every write locked out all other reads and writes.
About ten threads a peer sat in `ext4_file_write_iter` and `ext4_file_read_iter`.

That is also the "fixed 3 s" which the prototype lost on freshly started machines: those ran 6.18. It was no fixed stall. Our guesses
were a sync of a parent folder on another disk, and the first touch of huge pages. Both were wrong. The store has stopped syncing folders
above its mount point all the same, as nothing needs that.

The file's last block is written through the cache, since a whole block would make the file longer.

## Go's processors

The prototype added four processors once writes were fast, because threads in system calls keep theirs for a while. With the lock
gone, on 32 idle cores, 12 processors in place of 8 gained no time and cost 15% more processor time. So did `--nice 0`. It was not built.

## The checksum rule

A file's SHA-256 is serial, and its thread also read each piece and hashed it a second time for its root. Now other goroutines read up
to eight pieces ahead, and compare them by the XXH3 that was taken on arrival. As many files are hashed at once as there are cores.

## Figures

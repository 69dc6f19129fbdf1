# Many files on disk

## The problem

In 991d55c a file cost 116 system calls on the first night, 64 on a night with no change, and 189 with 1% changed.
Every call opened its folder anew, every pass over the tree ran on one thread, and a dozen maps were keyed by name.

The floor for a new file is four calls to make it (open, write, set its time, close), three to read it back, and a look at its
stamp before and after. On a later night it is a link, a read, an unlink and their stamps. An atomic switch needs a whole second tree
of names, so the link and the unlink cannot be saved.

All figures are from four cores of a machine whose load was between 50 and 500. Wall times moved by a factor of two between runs, so trust
the counts first and the processor seconds next. Packs and other changes landed meanwhile, so only the profile figures are of one change alone.

## What was done

| Change | What it gained |
|---|---|
| Workers keep their last three folders open (`disk.Keeping`), and `statx` finds mounts too | A stat is 1 call, not 4. Opening a new file is 1, not 9 |
| A pack's files are made, written, dated and closed through bare descriptors | 4 calls a file |
| Native asynchronous I/O reads a pack's files in one call | In a C trial on 20,000 files of ext4: 2,700 disk operations for 20,000, 0.17 s of system time for 0.45, and 0.23 s for 0.38 |
| `verify` uses those batches | 0.73 processor s for 1.09, on 10,000 files |
| On tmpfs a pack is read back plainly | 14 µs a file for 34 |
| The check for foreign files goes by the types in the folder, unless something is mounted below | Walks took 3.8 s of a 100,000-file night, for 6.1 |
| Receipts, grants and the record of hashed files are `sorted.Map`s | The record of hashed files takes 50 bytes a file, 32 of them its digest. The store keeps 16 bytes for each file between passes |
| Every pass goes through `disk.Each` or a parallel walk | Not timed alone |

A whole process, with its requests to nginx, now makes 29, 20 and 54 calls a file on the three nights.

Paths stay the interface. A type for open folders would have been a little quicker, but the simulated disk and every test's faulty disk work by
path. A folder is kept for one pack or 256 items, so a swap by another program is noticed almost as soon as before, and no link is followed either way.

A file does not get its mode as it is made. Its access comes from the file that it replaces, as that stands just before the switch. Only the files that then differ cost calls.

## Syncs

`syncfs` is one call, but waits for other programs' data. Syncs of single files wait for no one, and share commits if they overlap.
mete takes `syncfs` unless the disk's backlog exceeds 256 KiB for each sync that it would save. That figure is a guess, and was not tuned.

The first try read the backlog from `/proc/meminfo`. With heavy writes on another disk it then synced 10,000 files one by one, for 0.85
processor s. ext4 gives a figure for one disk, so that is used. On btrfs another disk's backlog still has this effect, and [XFS now has a bound of its own](nights-on-a-quiet-machine.md).

## Times

| Option | Outcome |
|---|---|
| Set all times when publishing | Not built. It moves every stamp after the last pass, so either all is read again or another program's write is hidden |
| Set the time after each write | Not built. It takes the inode's lock, which direct writes share |
| Set it after the last write | Chosen. A time that is set any later makes the pass read that file again |

Two names of one file have one time. Copying each file whose time differs would make the upgrade need room for a second copy of terabytes,
and setting the time through the link would change last night's copy. So `get` links large files and dates them just after the switch, and copies the rest.

The crash test found that a repair which was cut short left its folder's time wrong. The time is now restored before the stage goes.

## Wrong guesses

- Asynchronous I/O seemed free, but the kernel needs 50 to 100 ms to end a queue, and that delayed the exit. Jobs of under 2,000 files use none, and idle queues are ended in the background.
- The overlapping last pass read a tree 3.4 times, since reading small files is bound by the processor. It is now off for such trees.
- For 100 files, 12% of an agent's processor time went into the first touch of the last pass's buffers. Sized by the largest file, the reads take 5%.

## Where it stands

Seconds, in the outside checks. Each goal follows the rivals' times in the same run, or in an earlier one where mete ran alone. 991d55c had six quieter cores.

| Case | 991d55c | Now, best to worst | Goal |
|---|--:|--:|--:|
| 10,000 files from nginx, first night | 6.0 | 1.5 to 3.1 | 1.8 |
| The same again | 6.9 | 0.7 to 1.4 | 0.8 to 1.1 |
| 1% changed | 11.0 | 1.5 to 2.4 | 0.9 to 1.0 |
| From S3, first night | 8.1 | 5.4 to 5.6 | 5.0 to 6.7 |
| From S3, 1% changed | 12.3 | 3.1 | 1.9 to 2.5 |
| To three peers | 11.6 | 3.8 to 4.1 | 2.6 to 3.7 |
| 100,000 files: first; 1% (one run) | 103; 167 | 27; 18 | 16; 8.5 |
| 1 GB in 101 files, first night | 3.2 | 1.4 to 1.5 | 1.5 |
| The same again; one file changed | 2.2; 2.6 | 0.4; 0.45 | 0.45; 0.47 |
| `verify` of one file | 1.6 | 0.41 to 0.47 | 0.44 to 0.74 |
| `verify` of a tree | 1.6 | 0.46 to 0.65 | 0.52 to 0.65 |
| 12 agents switch | 0.6 | 0.40 to 0.89 | 0.54 to 0.65 |

`bench/many-files.sh` with 100,000 files and three peers took 40 s and 59 processor s. `rsync -c` took 12 s, and 18 processor s without its server.
A million files were not run. In an earlier profile, 9.7 of a peer's 21 s were the disk's: 3.4 to make the files, 1.4 to read them back,
0.9 to serve them, and 3.4 for stamps and access.

What is left, largest first:

1. A request to the web server for each file, and three for each folder, cost about as much as rsync's whole run.
2. If a later night's changes take over a second to arrive, the kept files are read twice. They should be fetched during the first read.
3. A file is looked at 8 times on the first night and 20 on a later one, since the importer, the store, the last pass and the receipt each take their own stamp.

A tree of 8,600 entries of Python and Go went through four nights on ext4 as a user who is not root, with 20 kills, about half of them followed by
a shutdown of the file system. The output was always one whole version, with the source's times and modes, and nothing was set aside.

# Nights on a quiet machine

**The problem.** The outside rig for later nights exited with 1, and its `--fresh` form had run only on machines with a load of hundreds. Nobody knew which misses were mete's.
Each node has a disk of 125 MB/s and 3,000 operations a second. The target is 1.2 floors and a second, with 2.5 s more for 100,000 files.

## What a quiet machine showed

Before any change, on 32 cores with seed 9101, every night of large files met its targets under `--fresh`, on ext4 and XFS. So the earlier misses there came from the load.
By default every later night with a seal met them too. With no seal, an insertion took up to 20.4 s for a target of 17, and three nights in place wrote 32 to 54 MB where 31 are allowed.

**First nights took 14 to 26 s in the first run on a new virtual machine, and 9 to 15.5 s in a later one.** The first had 16 trials at once and the later one 8, so two causes are mixed: too few processors, and memory
that the host had yet to back. All later runs fill and free 60 GB of memory first.

## Where the time of a small-file night goes

One agent under a seal, on ext4, with 1% of 100,000 files changed. A sampler noted its stacks, its processor time and the disk's counters ten times a second. Each column is one run of seed 9102 on three cores.

| Phase | Before: s | MB written | After: s | MB written | Bound by |
|---|--:|--:|--:|--:|---|
| The seal's listing, the job's ID and its record | 1.3 | 15 | 1.3 | 10 | One core |
| Reading the facts | 0.7 | 0 | 0.9 | 0 | One core |
| Judging and adopting each file | 0.8 | 0 | 1.0 | 0 | All cores |
| The journal, and opening the node | 0.4 | 10 | 0.4 | 7 | One core |
| The download | 2.2 | 31 | 0.7 | 28 | Operations |
| The last pass | 6.3 | 24 | 6.2 | 2 | Bytes |
| Modes, the receipt and the move | 1.1 | 46 | 1.0 | 12 | All cores |
| Compaction and the switch | 0.6 | 4 | 0.5 | 4 | One core |
| **All** | **13.4** | **130** | **12.0** | **63** | |

The first run had to read all 5,100 folders from the disk, and the second only about 900, so some of the download's gain is luck.

## What changed

| Change | Why | Gain |
|---|---|---|
| **A descriptor keeps `O_NOATIME`** | Setting `O_DIRECT` cleared it. So the last pass gave every inode a new access time, which ext4 writes twice | About 45 MB and 0.4 s |
| **Folders are listed during the import, and then beside the last pass** | The listing takes 5,100 operations, and held up a download that is bound by operations | Up to 1.4 s |
| **Files that are synced one by one are first written out in order** | Overlapping syncs shuffled their blocks, and then no read could be joined with another | With such syncs forced, a first night of 10,000 files fell from 13.1 to 4.5 s on XFS, and from 9.5 to 4.2 on ext4. A shuffled copy of 50,000 had needed 47,000 operations for a later night, where an orderly one needs 9,000 |
| **XFS's backlog is at most what it was given since the last `syncfs`** | Another disk's unwritten bytes made mete sync each file by itself | A first night on XFS fell from 29.6 s and 57,000 operations to 20.3 s and 22,500, with the next change |
| **A folder gets its time when its files are made** | Setting them all at the end wrote most blocks of inodes again: 38 MB in 1,850 operations | A first night on ext4 fell from 19.1 s to 18.2 |
| **A piece that is in its place is not logged while its delta is made** | With no seal, pieces waited seconds for an encoder, and each sync kept a second copy of them | An insertion wrote 552 MB, where it had written 570 to 650 |
| The twin links the file on which it tried a clone | That one missing link made the night write the last receipt again | 4 MB |
| The last listing is kept by a link, and the last version's record is not loaded whole | | 4.5 MB, and about 0.3 s by the profile |
| A request's goroutine starts with a stack of 32 KiB | 16 KiB had become too little | 7% of a lone first night's processor time, by the profile |
| `publish` searches its catalogs on several cores, and indexes the contents beside the digest | | See below |

Only the third was timed by itself. The others' gains are those of the phase that each touches.

## Results

Three nodes on 32 cores, in seconds. Each cell is one run on ext4, and then one on XFS. Every copy in these tables was exact. **Bold figures miss their target.**

### Large files

This is 05b5c37b with seed 9106, and up to 20 trials at once. The host withheld about a sixth of the processors during the default run. All three columns of mete's are agents with a seal.

| Night | Default | With `--fresh 24h` | a45b5564, ext4 | rsync | `rsync -c` | zsync |
|---|--:|--:|--:|--:|--:|--:|
| First | 9.1; 8.9 | 8.7; 9.0 | 9.0 | | | |
| 1% overwritten | 4.5; **6.2** | 0.6; 0.7 | 14.1 | 12.2 | 16.5 | 12.1 |
| 1% appended | 4.7; 4.7 | 0.5; 0.5 | 13.6 | 12.5 | 12.7 | 13.1 |
| 1% of the pages | 4.8; 5.5 | 1.7; 1.7 | 20.4 | 12.5 | 16.6 | 12.2 |
| 1% inserted | **17.3; 19.8** | 11.8; 11.9 | 16.8 | 12.3 | 12.6 | 12.3 |
| First, of the tree | 15.6; 16.2 | 15.0; 15.1 | | | | |
| 2 files replaced | 7.5; 7.2 | 0.8; 0.7 | 8.9 | 0.4 | 7.1 | |
| A tenth renamed | **10.1; 9.4** | 0.6; 0.4 | 7.4 | 1.0 | 7.2 | |

Under `--fresh` all 36 rows met their targets, with and without a seal. By default 22 of 72 missed. Five of those moved no extra bytes, and had passed before, so they are put down to the host.
Two first nights and one of scattered pages read 190 to 430 MB too much, which was not traced.

**Fourteen were nights that rewrite the file, and showed a regression.** They read 1,300 to 1,900 MB where about 1,020 are needed, and took 17 to 25 s. [To keep three reads of the last pass waiting](where-the-time-goes.md)
had helped first copies. But a download that builds its pieces from the old file makes a few requests at a time, each of which then waited behind those three. The pass overtook it, and had to read its pieces again.
The pass now keeps three reads waiting only if the disk has no older copy. These are sealed runs of `get` on ext4, on three busy cores, so the megabytes are the better evidence:

| Build | 400 MB overwritten: s; MB read | 400 MB inserted | 300 MB inserted: MB read |
|---|--:|--:|--:|
| Three reads | 13.1; 1,190 | 12.5; 1,100 | 870 |
| The earlier pass | 10.3; 853 | 10.2; 829 | |
| One read | 10.3; 842 | 13.7; 854 | |
| Three only with no older copy | | | 632 |

The runs on many machines in that entry were made before this change, which does not touch a first copy.

### 100,000 small files

This is a28b0aa3 with seed 9104, and eight trials that began 22 s or more apart. The targets are 17.9 s for a first night, and for a later one 10.8 s and 46 MB, or 3.6 s under `--fresh`.

| | First | No change | 1% changed | Its MB written |
|---|--:|--:|--:|--:|
| Agent, seal, ext4 | **17.9** | | **12.5** | **69** |
| The same with `--fresh` | | | **6.1** | **73** |
| Agent, no seal, ext4 | **31.3** | | **25.7** | **85** |
| `get`, seal, ext4; XFS | **18.2; 20.3** | 9.8; 10.6 | **17.9; 20.7** | **304; 251** |
| `get`, no seal, ext4 | **31.9** | **12.7** | **24.4** | **319** |
| rsync, seed 9106 | 15.3 | | 8.5 | |

The two trials of agents on XFS had not ended after nine minutes. A lone agent needs 90 s for each twin of clones there, at its idle pace, and the rig waits for three. That agent's night took 16.2 s on three busy cores, and wrote 100 MB.
About 60 MB of that came in two bursts, which may be XFS writing out the twin's inodes late. A night of 50,000 files had written 19.5 MB in one run, and 40 in another.

### Publishing

| Seconds | `publish` before | rclone beside it | `publish` after | rclone beside it |
|---|--:|--:|--:|--:|
| 1% of a million files, in memory | 4.22–4.24 | 7.68 | 3.48–3.75 | 7.47–7.69 |
| 200 files of 4 MB, first | **0.43–0.48** | 0.32–0.35 | **0.53–0.59** | 0.38–0.42 |

Nothing was changed for the second row, and its two pairs ran on different machines.

## What stands in the way

- **The writes of a small-file night on ext4: 63 to 73 MB, for a target of 46.** The data and ext4's two copies of its inodes and folders are about 30 MB. Counted by name, mete's records are another 30:
  the job 5.1, the listing 4.5, the receipt 4.1, the journal 3.7, the seal's table 3.2, the facts 1.7, and three tables of grants 7.5. Each is written whole, and most twice, against a bad block.
  Compressing the tables would save about 6 MB by a guess. To meet the target, four or five of them would each need a base that versions share, as the facts have.
- **Its time.** The disk has little to do for the first 3 s and the last 1.5, and over half of that is on one core. The profile is flat: no function but the scan of the facts (0.4 s) takes over 0.2 s.
  Six passes hash the list of files, and the last record is opened a dozen times. Under `--fresh` that is nearly the whole night. Only a job that is derived from the last one would follow the change.
- **`get` cannot meet the target for writes.** It has no twin, so it must link every file into new folders and then delete the old ones. That writes 21 MB of folders, and 26 MB of inodes twice over, and ext4's journal doubles both.
  It must also read those inodes and folders first, which the rig's floor leaves out.
- **With no seal, the listing takes as long as the rest.** Each node walks the tree twice. The rig's files lie in memory, where times prove nothing, so `mete vault` opens each file in each walk to show that nobody has written to it.
  That is 50 µs a file, or 30 processor seconds for three nodes, in one process. The target allows nothing for a listing.
- **A first night of small files writes 1,070 MB for 750 on ext4, and 960 on XFS.** In a run of 20,000 files, a third of the excess was mete's records, chiefly the facts and the parts of packs that were still being read.
  The rest was inodes and folders, which ext4 writes twice, and again in each sync that touches them. With those writes the disk needs 14.6 s, and the start and the end take 2.
- **Under `--fresh` each piece still costs processor time:** 77 µs in one run of 30,000 pieces, where it had been 130. Recording the unchanged pieces takes a fifth, inheriting their checks an eighth,
  the collector an eighth, and compaction a twelfth. The core takes them one at a time under its lock, and the download waits for that. 40 GB and a million files were not run again.
- **A first `publish` hashes every file before it uploads any,** since an object is named by its hash, and it syncs each object. rclone syncs nothing.

## Tests that changed

`TestATwinsLinkDoesNotKeepTheOlderVersionsTime` wrote by hand the one file that the twin lacked. It now asserts that the twin has that file.

## After the mend of the read-back

These are one run of 785218a3 with seed 9177, for three sealed agents on a quiet machine, with the six trials side by side. No row missed a target. The other cases were not run again.

| Night | Floor | Seconds on ext4 and XFS | MB read |
|---|--:|--:|--:|
| 1% overwritten | 4.04 | 4.45, 4.47 | 518 |
| 1% inserted | 11.84 | 12.29, 12.29 | 1,003 |
| A tenth renamed | 6.72 | 7.14, 7.08 | 845 |

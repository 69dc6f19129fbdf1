# One look at each unchanged file

## The problem

On 454b74cf a sealed later night of 100,000 small files, of which 1% were new, made 23 system calls for each file. Twelve were `statx`.
It took 200 µs of processor for each file, and 10.9 s on a disk that was no limit. The job started after 3.6 s.

The figures here are of one agent with `--hard-links` and `mete vault`, on four busy cores. Calls were counted with `strace` and with `perf` on
`raw_syscalls:sys_enter`. A time for one function is from `perf record -g`, before and after the change, and is good to about a fifth.

The first guess was that the looks were the cost. **That was wrong.** A `statx` takes 2.3 µs, so all twelve were a seventh of the time.
No function had over 5% by itself. And the longest step was not on the disk at all: the agent listed the vault, twice, to learn its modes.

## The rule

A step looks at a file only if it needs to know something that may have changed since the last look. For an unchanged, linked file the store makes four:

| Look | When | What it guards |
|---|---|---|
| At the twin's link | When the twin becomes the stage | Which inode it is |
| At the last copy's name | In the import | That the last copy still has that inode. To spare this look [was unsound](bugs/moved-out-files-join-next-version.md). |
| At the staged name | In the survey before the move | Losses, strays, clashes of case, and times |
| At the last copy's name | Under the lock of the overrides | The operator's latest `chmod`, and a file that has been put in the place of the shared one |

The read-back has its own: a stamp before the read, the kernel's word on direct reads, and a sweep on each side of the move.
`TestALaterSyncLooksAtAnUnchangedFileOnlyFourTimes` holds the count, and `BenchmarkLaterSync` in `store` the time.

## What each change gained

| Change | Measured on | Before | After |
|---|---|--:|--:|
| The modes are learnt in one walk, for which the vault opens no file | 100,000 files, the time of that listing | 5.5 s | 1.1 s |
| The import stops at the newest copy that has the whole file, and reads no other copy's list | 10,060 files, `importFile` without the next row | 210 ms | 70 ms |
| The index of facts codes a file as its difference from the job's, and reads its temporary file by blocks | The same, `Index.Of` | 31 ms | 12 ms |
| A compaction uses the import's census of the base | The same, the compaction with its decoding | 45 ms | under 10 ms |
| Publish takes the folders from the list, and the import no longer walks the stage | The same, reading folders | 25 ms | 12 ms |
| Two tables of names are compared in step | The same, `keep` | 69 ms | 35 ms |
| The switch does not write the last version's grants again. **[Undone](bugs/rollback-invents-open-overrides.md).** | Each night | 1 `syncfs`, 2 other syncs, 25 bytes a file | none |
| A batch opens its files for direct reads at once | Calls for each file that is read back | 5 | 3 |
| Our vault's entries are read without package json | Parsing, for each entry | 6.5 µs | 1.6 µs |

With no seal the last row counts twice, as there are two walks. Such a night also tested each version with a regular expression, twice, at 2.7 µs a time.

| The whole night | 454b74cf | With these changes |
|---|--:|--:|
| 100,000 files: the job starts after | 3.6 s | 1.5 s |
| 100,000 files: the switch | 10.9 s | 4.2 s |
| 100,000 files: processor for each | 200 µs | 100 µs |
| 10,060 files and 300 MB under `--fresh`: the job starts after | 0.42 s | 0.25 s |
| The same: processor until the switch | 1.5 s | 1.1 s |

The first three rows are from before the census, the switch's table and the batch. The twin was not quite finished in their run of 454b74cf, which cost it about 15 µs a file.

On a disk of 125 MB/s and 3,000 operations a second, the night took 11.7 s on 454b74cf, and takes 9.5 s with these changes and the read-ahead. Each is one run of one agent.
It moves 905 MB, which takes 7.2 s, where the copy alone would take 6. The rest is the list before the read-ahead begins, and about a second after the last read.
The twin of that tree took 35 s to build, at a tenth of a core. A rig that waits only for the agent to seem quiet started the night without half of it, as the run of 454b74cf did.

## The start and the end of the night

These are single runs of that night with one agent, on four cores of a machine whose load was 50 to 85. The first two ran under `strace`.

| Change | Switch | Read | Written |
|---|--:|--:|--:|
| None | 11.3 s (12.1 untraced) | 823 MB | 142 MB |
| The twin rests only after a stint in which its thread had to wait, and so is finished | 9.2 s | 830 MB | 62 MB |
| The read-ahead begins when the seal is seen to be new, 0.55 s sooner | 8.5 s, twice | 817 and 826 MB | 62 MB |

Three more changes were not timed by themselves:

- The agent that has an order passes it on before its own listing, and not after. The others used to begin one listing late.
- The pass spreads the packs that were read ahead among the rest. Taken first, their changed files used up the disk's operations for 0.4 s, in which it read a third of its rate.
- Under `--fresh`, the survey of a twin looks at each link, and no longer marks it. The marks took 1.25 of the 3 core-seconds of eight twins.

On a quiet machine three agents had 16 cores, and the builds ran in turn. The night with no seal ran at the same time, on 16 other cores.
The first run of e4c7020e reached the limit of 230 s for the whole rig, and gave no figure. Every copy was exact.

| 100,000 files, 1% changed | Build | Switch | Read | Written |
|---|---|--:|--:|--:|
| Sealed | e4c7020e | 10.93 and 11.14 s | 808 to 814 MB | 68 MB |
| | cccd150a | 8.42, 8.82 and 8.32 s | 814 to 828 MB | 71 to 72 MB |
| No seal | e4c7020e | 17.59 and 18.26 s | 899 to 904 MB | 84 MB |
| | cccd150a | 14.38, 15.21 and 15.50 s | 1,063 to 1,139 MB | 96 to 105 MB |

**Two guesses were wrong.** The empty syncs take 20 µs each, and all the syncs after the last read take about 0.15 s together, so none was removed.
And with 800 agents the twins did not hold up their neighbours. In one machine's profile, 1.35 of their 3 core-seconds were the last night's and ended as the news came, and the rest followed the last publishing.
So the scheduler's idle class was not used. By argument it could also do harm, since such a thread may hold up the collector or the disk's journal for everyone.

## What was not done, and why

- **Merging the survey's look with the one at the last copy.** A change time that still matches the receipt shows that no name of the inode has gone. It does not show
  that the folder above it is the same, and it rests on the clock's grain. The gain would be 3 µs a file, and a slip would open a file that the operator has closed.
- **Making the pruned version the next twin.** It has nearly all the links already. But a reader may still have its working folder there, and would see the next job's writes.
- **Taking the write bits off new files while idle.** That would save the night a hundredth of its files' inodes and one table. It would also make a file read-only before two versions share it.
- **Starting the twin later,** to leave the disk to neighbours. A night that follows soon would then have none.

## What stands in the way

- **The target of 8.2 s is missed by 0.1 to 0.6 s.** The disk is busy from the start until the last read, and moves about 140 MB more than the copy. Of those, 50 are records that it reads from a cold cache,
  25 are records that it writes whole, and most of the rest is the file system's own. After the last read come 1.1 s of computing on four cores: 0.3 for the modes, 0.25 for the survey and two sweeps, and 0.3 for the switch.
- **A million files took 135.6 s, which is 16 times as long,** where the goal is 11. That was one agent, on four cores of a machine whose load reached 200, so it is only an upper bound.
  It read 10.6 GB for a copy of 7.5, and took 197 µs of processor for each file, against 120. The disk was busy for 95 s, and nearly idle for the last 40. Neither cause was found, since the run had no profile.
- **The profile is flat.** Of the 1.1 s for 10,060 files, the read-back's marks and sweeps take 0.25, the import 0.2, the list and its hashes 0.12, publishing and the switch 0.17,
  and the collector and the scheduler 0.15. Half a second would need a night whose work grows with the change and not with the tree. The job's record, the receipt
  and the grants are each written whole, and the facts are judged for every file.
- **A night syncs about 95 times,** 44 of them before the job starts. About half commit nothing. Five are `syncfs`, which also wait for the neighbours' writes on a shared disk.
- **With no seal, the two walks of the listing decide.** `mete vault` on tmpfs takes 50 µs for each entry, since it must open and mark a file to vouch for its version.
  On the slow disk that night takes 13.9 s for one agent, and reads 1,095 MB. By the profile, the 250 MB more are the unchanged files of each changed pack, which are read to hash the pack.
- **Without `--hard-links`** no file is shared, so Publish and the switch each read the access of every file in both copies. That is eight calls a file.
- **From 128,000 files the list is packed,** and a file then takes 140 µs in place of 100. That is one step, and was measured at 200,000 files.

# A later night of many small files

**The problem.** With 1% of 100,000 files changed, an agent under a seal took 32 s and wrote 410 MB, on a disk of 125 MB/s and 3,000 operations a second.
Reading the copy back takes 6 s, and the change is 8 MB. The targets are 10.75 s and 47 MB, or 3.7 s under `--fresh`. **They are still missed,** and [later work](nights-on-a-quiet-machine.md) has newer figures.

The figures in the first table are single runs of seed 8101, with three agents on four cores of a busy machine. A sampler noted the stack, the processor time and
the disk's counters of one agent twelve times a second. Trust the megabytes and operations before the seconds.

## Where the time went

| Phase | Before: s | MB written | After: s | MB written |
|---|--:|--:|--:|--:|
| The seal's listing, and the job's ID and record | 1.3 | 15 | 1.5 | 15 |
| The import: facts, links and their sync | 7.1 | 143 | 3.3 | 10 |
| Opening the node | 0.5 | 0 | 0.3 | 0 |
| The download | 4.6 | 58 | 2.1 | 36 |
| The last pass | 6.9 | 19 | 6.4 | 22 |
| Modes, receipts and the move | 2.5 | 56 | 2.0 | 49 |
| Compacting the facts | 1.8 | 22 | 0.4 | 1 |
| The switch | 1.2 | 3 | 0.7 | 3 |
| Pruning | 4.2 | 84 | 0 | 0 |
| **All** | **29.9** | **418** | **16.5** | **139** |

The agent's processor time fell from 23 s to 13, and its disk's operations from 39,000 to 19,500. Its work while idle rose from 82 MB to 274.

## What changed

Each gain is that of the phases which the change touches. The changes were not timed one by one.

| Change | Gain |
|---|---|
| **The twin has the hard links.** [That was rejected before](twin.md#rejected), since a third name changes each count of links. But the twin is the stage by the time that a job counts, so only the agent's idle work had to learn of it. | About 4 s and 110 MB |
| **A large log of facts has a base,** which versions share by a link. A compaction concludes only the files that have facts outside it. | 1.4 s and 44 MB |
| **An unchanged file gets no new fact.** One seal's word is as good as another's. | 22 MB |
| **A pack under a seal has no entries in the record of digests,** since its check gives them. | 20 MB |
| **The reader of a pack leaves its unchanged files unread,** once the seal has borne out their roots. | 90 MB read, and about 2 s |
| **A large version is deleted after the switch has been reported.** It loses its name before, so a script still sees only the kept versions. | 4.2 s and 84 MB, which move into idle time |
| **Packs take turns at their first writes.** ext4 lays files out in that order, so the read-back can merge its requests. | The pass fell from 22,600 operations to 11,000 with the checkpoints, and is now bound by bytes |
| The logs are read once and not three times, a switch looks only at the files that differ, and the vault is asked for modes beside the last pass. | About 1.5 s |

## What failed

- **Leaving a changed file's old link in the twin** was meant to write its folder once. The second opening of the store found the link, and copied each such file with a sync of its own: 315 MB. A link is now replaced, and never copied, when all of its file is written.
- **Folders' times in the twin** gained less than hoped. The sync before the move still writes 30 MB, mostly inodes and folders by its size. That was not traced further.
- **Asking for the modes early** first hung the tests in fake time, since the wait was on a mutex.

## What stands in the way

- **Writes.** A thousand changed files in as many folders touch about 4,000 blocks of inodes and folders, which ext4 writes twice. With the data that is about 40 MB, by arithmetic, and leaves 7 MB for all records.
  The listing, the job's record, its journal, the seal's table, the receipt and the grants are 25 MB, as each is written whole and most twice. They would each need a base like that of the facts. On XFS, 40,000 files took 19 MB, against a target of 18.
- **Time.** The last pass cannot begin until the job has its pieces, 7 s in. To check the unchanged files from the moment that a release is seen would hide most of that.
- **Under `--fresh`** about ten passes over all files remain, each of 0.2 to 1 processor second: the listing, the ID, the import, the survey, the grants, the receipt and the stamps. A night that follows the change alone needs a job that is derived from the last one.

## A million files

One agent under a seal, on a throttled ext4 disk, had a million files of up to 4 kB, with 1% changed. The machine's load was over 400, and the twin was not complete when the release came, so the night made its own links.
The night took 279 s and 302 processor seconds, against a floor of 33 s. It bought 10,068 chunks for 10,000, read 5.4 GB, wrote 2.1 GB, and gave an exact copy.
Its memory peaked at 753 MiB, and that of the first night at 500. a45b5564 was not run on that rig, but its `get` took [about 500 MiB](million-files.md), so the goal of no more memory is not met.

## The store is no smaller

`replica`, `depot`, `store` and `facts` have about 19,200 lines, where a45b5564's first three had 14,970. This work added about 750.
It deleted the second list of outgoing files, the loading of a job to tell an edit from rot, the separate index of lent files, and one of two ways to follow mete's own links.

The larger deletions were studied by reading, and not tried:

| Candidate | Finding |
|---|---|
| The archive of jobs | One staging folder still needs a side folder for displaced versions, a rule for when those go, and a reader of the archives that a45b5564 left. [The five steps](facts.md#what-is-left-one-staging-folder) come to about 900 lines, which is a fifth of the gap. |
| `intact` and `Recall` | The facts do not cover them. Under the crash rule only the stored digest lets `verify` find a crafted change, and only the stamp makes a job try a checksum again after one. |
| `Handover` | It has 32 lines, and spares a night one reading of every folder, which is 5,000 operations here. |
| Second copies, standbys and guests | One kind of borrowing job could replace all three, but would have to repair and scrub a copy that it does not own. |

Most of the growth since a45b5564 is in features that it lacked: the overrides, the twin, holes, drafts and lent folders.

## Two faults that testers found meanwhile

- **A blend of two sealed releases.** A vault kept a file's ETag, the second release's sync was cut short, and a job with no seal then took pieces of both. `Judge.Overtaken` now drops what rests on that version alone.
  `TestAJobWithNoSealBlendsNoTwoSealedReleasesOfOneETag` fails without it.
- **Damage that only the last pass found cost its whole pack.** A pack's sound files are now spared after any damage, by the roots in the journal.

Seed 7100016 of the test of the bill also failed, on earlier builds too. An old read that was restated for a new version kept its mark of being finished, so the unfinished pieces of that version were passed over.
The same mark kept an import from looking for a file under other names, so the saved pieces of a duplicate of a damaged file were bought again (the outside check, seed 560630092).
`TestTheSavedPiecesOfADuplicateOfADamagedFileAreNotBoughtAgain` showed that under the crash rule. The outside seed was not run again.

Seed 7200811 fails, on earlier builds too, by one chunk. A peer had read that chunk in a piece of 16, which was then damaged, and the test's model assumes that no piece has more than 12. The test was left as it is.

## Tests that failed now and then

- **`TestASealedVersionReusesTheUnchangedFileOfAnUnfinishedPack`** failed twice in 100 s of runs, each time before its subject. The vault refused every read of a large file, and a peer that kept retrying those never saved the pack.
  The vault now refuses only that file's last chunk, and the test asserts that the pack is saved and the job unfinished. It then passed 32 runs of both commands.
- **`TestUnchangedFilesCostNothing/crash`** and **`TestNoBadBlockInAFinishedCopysStateCostsAVaultRead`** did not fail in the few runs that were made. Their [likely](one-checker.md#the-digest-that-was-computed-twice) [causes](vault-tail.md#repeats-on-a-busy-machine) have been removed, but are not proved.

`TestTheOutgoingFilesAreJudgedWithoutTheOthers` became `TestFilesInDoubtAreJudgedByTheirFactsAlone`. It lost only its check of the list of outgoing files, which is gone.

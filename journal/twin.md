# A night patches a twin

**The problem.** A night that changed 1% of a large file cost more than the first copy. Each job began with an empty stage and built every piece of a
changed file again, and one changed small file cost its whole pack three or four times. On a disk of 125 MB/s and 3,000 operations a second, 500 MB
took 14 s where reading it once takes 4, and 100,000 small files took 50 s.

**The design.**

- **An idle agent builds a twin of the version in use,** and the next job renames that to its stage. It lies in the version's own state folder, so it is on
  the right disk, no reader can reach it, and it goes with its version.
- **The twin has no record.** A file of it counts if it has the size and time of its original, and is younger than that inode. Anything else that is
  wrong with it is found by the read-back. So a kill, a power cut or a restored backup needs no rule of its own.
- **The facts give claims, and not trust.** The last copy's log says which root each piece had. If the true root turns out to be the same, the piece is recorded
  with no read and no write. It is called saved only when the last pass has read it, so a wrong claim costs a repair and never a false report.
- **A pack travels without its unchanged files.** Its root is joined from the claimed roots and the hashes of the files that came, and the core judges that root as always.
  The signed rules hold each piece to spot checks, which need its bytes, so under those the unchanged files are still read.
- **`depot.build` stores every piece,** given the ranges that differ.

## Figures

Three agents with a seal and `--keep 2 --hard-links` each had a disk of 125 MB/s and 3,000 operations a second, with a cold cache. They shared four cores of a loaded machine.
Each figure is one run, in seconds, and every copy was exact. The floor is one reading of the copy, and the writes that the change forces. The seal's runs and the new checker are in these figures too.

| Night | Floor | a45b5564, ext4 | Now, ext4 | Now, XFS | MB written, before and now |
|---|--:|--:|--:|--:|--:|
| 500 MB, first | 8.0 | 10.0 | 11.0 | 9.6 | 541; 521 |
| 1% overwritten | 4.0 | 14.9 | 4.8 | 4.7 | 508; 9 |
| 1% appended | 4.1 | 14.0–14.3 ¹ | 4.7 | 4.6 | now 9 |
| 1% inserted | 12.1 | 19.9–21.2 ¹ | 12.9 | 13.1 | 521; 514 |
| 1% of the pages of 400 MB | 3.2 | 25–26 for 500 MB ¹ | | 8.5 ² | now 9 |
| 2 of 200 files replaced | 6.8 | 9.0 ¹ | 7.5 | 7.4 | now 15 |
| 1% of 100,000 small files | 6.1 | 50–57 ¹ | 37 ² | | 353; 434 |

1. From earlier runs on other seeds. 2. Before the checker's last change. Of the small files' 37 s, 7 were pruning, after the switch.

On the overwritten night `rsync -c` took 17.2 s. By itself, before the runs and the new checker, the twin took that night from 14 s to 5.7 under `strace`. With no seal, 300 MB took 3.9 s where the floor is 3.2.
As root with no `--hard-links`, 1% of 30,000 small files took 10.2 s with a twin, and 26.5 s without. Their twin took 100 s to build.
The first night's 11.0 s misses its target of 10.6. It uses no twin, and earlier runs of a45b5564 took 10.3 to 12.2 s, and a second run of this build took 10.2 s.
But its three first nights were billed 53,176, 56,632 and 61,128 chunks, where a45b5564's was billed 50,008. That has not been traced.
Five first nights on each of the commits just before and just after the twin, run side by side under heavy load, took 10.4 to 16.2 s and 12.1 to 15.5 s. They were billed up to 52,792 and 51,432 chunks.
So the excess is older than the twin, and the times need a quiet machine.

While a twin was being built, a program that read the throttled disk got 121 of its 125 MB/s.

**One night is worse than in a45b5564.** A lone `get` with no seal, of 100,000 files with 1% changed, took 21.3 s of processor time against 15.6, wrote 160 MB against 84, and peaked at 280 MB of memory against 227.
The log of facts is the likely cause, since its import and compaction are about a quarter of the profile.

Not measured: 40 GB, and the memory for a million files. An agent peaked at 256 MB with 100,000 files.

## Wrong guesses, and what failed

- **The first build gained nothing on the large file.** Under a seal, a changed file of the same size was read whole as a guess, which the judge then refused. That also marked
  the file as begun, so it got no claims. Leaving out the final facts of the old version was not enough, since one partial read that was not final did the same.
- **It gained nothing on small files either.** Under a new seal an unchanged file is only provisional, and claims had been made only for settled ones. A claim needs no trust, so now all have one.
- **The first form of a pack's claims shared the record of its kept files, and panicked** when a pack had only a part of a read. Two model testers found that within minutes. Claims now stand alone.
- **The index of a base cost more than the change.** It made 4,186 small reads to find that 19 new pieces were nowhere in the old file. It is now skipped where a later piece has stayed.
- **A twin that was dropped when a release interrupted it** made that night as slow as before. It now keeps its finished files, and is completed later.
- **A power cut could give a twin its name back** after a job had written to it, since only one side of the rename was synced. The crash test found that. The read-back would have caught the bytes.
- **Equal roots were taken for equal bytes under the crash rule,** whose hash can be made to collide. A release with such a change gave wrong copies at the peers that did not read it.
  The peer that reads a piece now compares its bytes, and only its word that the piece is unmoved spares the others a read.
- **Comparing a piece with the stage read it a second time.** A piece from a peer was made from the old file, so it is compared with that, in the page cache.

**An honest peer signed old bytes, and the twin was not the cause.** One run of `TestAPublisherWhoKeepsMtimes` on a loaded machine ended with a conviction. A file had kept its ETag and got a new hash.
The judge takes a finished copy's facts only as guesses then, but a part of a read is never marked as finished, so it passed for a read of the new version. Such facts now go with their version.
The cause was found by reading, and `TestAPartOfAReadGoesWithTheFinishedVersionThatItIsOf` shows it; the failed run's state was not kept.

## Rejected

- *Turning off the kernel's reading ahead in the old file.* Scattered pages read 5% less, and an insertion 20% more, in one run each.
- *Reporting the switch before the pruning.* That only moved the figure, and scripts look at the kept versions when they see the event.
- *Hard links in the twin.* They would move a fourth of a small-file night's writes into idle time. But a third name changes what every test of a link count means, as when a chmod is
  followed or an edit is saved from pruning. So the twin has only folders and private files, and a night still makes the links.
- *Copying every large file where links are allowed.* An unchanged file would then be copied each day only to be dropped for a link.
- *Leaving the unchanged files unread at the peer that reads a pack from the vault.* Its checks, its facts and its log of parts all need the bytes. It reads them in one batch, which costs a fleet one more copy in all.

## What is left

**Small files still cost about 200 µs of processor time each, however few have changed.** The profile is flat: the facts take about 30% (three scans of each log, a copy into the new log, and the compaction),
the read-back 18%, the links 6%, and the receipt, the grants and the record of intact files most of the rest. Those records and the links' inodes are also nearly all of the writes.
To make that follow the change, the twin must carry the records too: a log of facts that is copied while idle and only added to, and tables whose unchanged pages are shared. The links would then be worth moving as well.

**A night of small files reads most of the copy twice.** Unchanged packs are read as the node starts, and those checks have lapsed by the time that the rest is done. They should be taken unread, as changed packs are.
That would save about 470 MB and 4 s for 100,000 files.

**Scattered pages cost a second reading of each piece that they touch,** since only the whole piece has a hash. That was about two thirds of the file.

**The archive of jobs, second copies and standbys remain,** so `store`, `replica`, `depot` and `facts` have grown to about 18,400 lines, against a goal of 14,970. The twin replaced none of them: it holds a published
version's bytes, and the archive holds those of unfinished jobs. By reading, [the five steps](facts.md#what-is-left-one-staging-folder) would remove about 900 lines once a side folder and a reader of old archives are paid for.

**A job that is restarted has no claims** for the pieces that it had not recorded. It reads each from the last copy and compares it, but still writes only what differs.

**An agent can remove only its own process's twins.** Another agent on the same disk removes its twin within seconds of finding under a tenth of the disk free, which may be after the first has pruned by age.

## Tests that changed

`TestOwnReadsUnderAnOfflineSealOutlastAJobWithNone` expected a known bug. That is mended, so its seed is now a row of `TestSequencesThatOnceBoughtAChunkAgain`, under the full rule.
The planted bug "no deltas of packs after done" was aimed at the new form of a pack's delta.

# A check lasts one pass, or for as long as the kernel watches its file

[The one checker](one-checker.md) left two promises weaker than they should be. This entry says how each was restored.

## Under `--fresh`, a write could hide

An earlier job's check stood while the file's change time was as mete had left it. But mete moves that time itself, whenever it links, clones, renames or prunes a file, and it had to forgive
those moves. A write that restored the modification time was missed if it fell in one of them, in the same tick of the clock, or just before a job began to watch a large file of the twin.

| Option | Outcome |
|---|---|
| Hold a lease around each of mete's own operations | Rejected. Every place that links, prunes or sets a mode would need one, held until the clock had ticked. The next such place would bring the bug back |
| Forgive nothing, and check again after each move | Sound, and needs no watch. But each release would cost a whole idle reading, and a file that is linked at night would always be read |
| Watch the folders | Rejected. That misses a write through a link in any other folder |
| Watch each inode, from before its check | Chosen. No time stamp counts, so no other code needs any care |

The watch is the `tripwire.Mark` that the vault already used. While mete itself writes to a large file, a watch that ignores those writes takes over, and each is laid before the other is looked at for the last time.
A clone inherits its original's checks only if `FIEMAP` shows the very same shared blocks, once both are marked. So it does not matter who made the clone or when, and a clone that is made at night inherits too.

It costs one watch for each file, which keeps the inode in memory. mete takes at most half of the user's allowance, and keeps a quarter of that for large files. A file with no watch is read. A truncation by mete
itself looks like anybody's write, so a file that has shrunk is read whole.

**What went wrong.** An append read its whole file at first. The import opened the file by its real name, because it asked whether the disk could be watched before the state folder existed.

## By default, a check had come to last two passes

The manual of a45b5564 says that the gap between a piece's check and `done` "is kept to the length of one pass", which "never rests". Two passes promise less, so the rule of a45b5564 is back.
A pass is an unbroken stretch of reading, and a pass that has nothing new to read repeats its oldest checks. As then, a pass that includes the early reading of kept bytes may rest for one second.

Repeated checks are waste, so the work was in the timing. The figures are from three agents on disks of 125 MB/s, with one file of 500 MB. Each is one run on three cores of a loaded machine.

| Step | First night: MB read | 1% inserted, with a seal: MB read; with none: seconds |
|---|--:|--:|
| Two passes | 568–659 | 1,046; 18.6 |
| The timing of a45b5564, with six readers | 626–862 | 1,215; 20.4 |
| One reader while a write has lately been slow | 606–622 | 1,136; 20.0 |
| The same, with the start set by the download's speed over a longer time | | 1,482; 20.3 |
| No more than 10 ms of reads queued | 572–607 | 987; 13.0, on a night with a tenth less to move |

**The wrong guess was that the pass should watch the download's writes.** A node also reads old bytes for its neighbours, and waits for theirs. Six readers took most of each disk, so all downloads slowed down,
each pass caught up, and its repeats slowed the others further. A pass that limits its own queue needs no signal from the download, and still uses six readers on a fast disk.

On 48 machines with throttled disks, the pass then began far too late, because an idle disk lets a burst through. The speed now leaves out the first 200 ms, the start follows the download's latest speed,
and the first try comes when a sixteenth of the data is there. With the other changes of that build, the median first night there went from 1.62 floors to 1.38.

## Tests that changed

| Test | Change |
|---|---|
| `TestRotWhileTheDownloadStallsIsFound` | It is as in a45b5564 again: the short stall is three rounds of the pass, and the oldest check rots |
| `TestAPassThatWouldEndLongBeforeTheDownloadStopsSoon` | It is back |
| `TestOnlyTheChecksThatHaveLapsedAreRepeated` | Dropped, since it let a check outlast a rest of half a pass. `TestTheCheckAtTheStartOfARunOutlastsOnlyAShortRest` takes its place |
| `TestEachByteIsReadOnceWhateverTheLimit` | The oldest check may be one pass old, with the download's own time on the disk. It was two passes |
| `TestALaterNightReadsOnlyWhatNoYoungCheckCovers` | It has seven more rows, for the three windows and their kin, and no longer tells the checker which files were touched. The row "a piece arrives whose bytes are in place" went with `Unwritten`, which [a look](one-read-for-a-patch.md) has replaced |
| The planted bugs "a check never lapses", "a check lasts a pass too long" and "the idle twin may be written to" | The two of a45b5564 are back, and there are five new ones |

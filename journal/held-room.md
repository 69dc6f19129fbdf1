# A full disk loses neither a read nor its facts

**The problem.** Under the direct rule, a peer read three pieces while its disk was full. After a restart it reported them as saved, and the next release bought them again
(the outside check of the promises, seed 550887084). The known issues also said, with no test, that each try to sync small files to a full disk could cost a few reads.

`TestWhatIsReadOnAFullDiskIsBoughtOnceAndHasItsFacts` shows both on the earlier code. There it found saved pieces that no fact named, and 88 chunks bought for a file of 40.

## Causes

| Cause | Mend |
|---|---|
| If the facts found no room, a sync still wrote the journal, to spare the job's next run its reads. That run reported the pieces, and the direct rule writes no later fact. | The journal waits for the facts. A failure is then no different from a kill. |
| A piece that a restart found through the unsynced log counted as kept, and not as read, so it got no fact. A power cut that kept that log and lost the facts did the same. | The entry for a piece carries the facts of its read, and a restart adds them to their log. |
| Room was only tried, and given back. Another program, or the pieces from other peers, could take it before the read arrived. | A file holds the room for the pieces under way and for their records. A write that finds the disk full takes its part, and is tried again. |

## Rejected

- *Working the facts out again from the journal.* The journal does not say who read a piece, and guessing that afterwards is what the facts replaced.
- *A bit for each chunk in the unsynced log, to say that the vault served it.* Under the crash rule a root does not show whose bytes lie in a place. The facts have a BLAKE3 for that.

## What is left

Another program can still take the room in the moment between its release and the second try. A disk that cannot reserve blocks, such as NFS 3, holds none.
Such reads were never reported as saved.

## A test that changed

`TestSyncResumesOnceThereIsSpace` called `MakeRoom` only to reserve its file, and then expected a sync to fail. That sync now succeeds, in the held room.
The test reserves the file by writing a piece instead, and asserts what it did before.

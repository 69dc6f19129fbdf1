# The store: what survives a crash

**Problem.** A kill or a power loss at any instant must lose nothing reported saved, a damaged disk must be repaired
cheaply, and a peer with 40 GB must be back at work in seconds.

## Decisions
Only the chosen designs were built. The alternatives were rejected on paper.

- **Pieces go to their final offset in a staged copy, and a journal records them after the data is synced.**
  Publishing is then one rename. A log of pieces would have to be copied once more at the end.
- **Open reads no piece.** It replays the journal and compares file sizes, and the caller hashes in the background.
  Reopening takes 48 ms with 65,536 pieces of a 40 GB file on ext4, 98 ms with 20,000 files, and 92 ms on tmpfs
  with 65,536 pieces and 50 MB of records (`BenchmarkReopen`). The journal was in the page cache each time.
- **Frames are delimited and escaped, not length-prefixed.** A rotten length loses all that follows, and searching for
  the next good checksum is unsafe: records hold bytes that peers chose, and a peer knows the job, so it could plant a
  "piece settled" entry for a torn write to expose. With escaping, one flipped bit costs at most one piece or one record
  (`TestRotAnywhere`).
- **Every entry stands alone.** Settling repeats the root. If it named only the piece, losing the entry before it
  would settle an earlier, forged root.
- **A failed fsync is final** until the store is reopened, because Linux may drop the pages and let a retry succeed.
  A write that finds the disk full can be retried.
- **Parts of pieces have a log of their own,** which gets only the new bytes and is rewritten when mostly dead. The journal never
  needs compacting, and parts are synced first, without waiting for what peers sent.
- **A receipt comes before the rename.** After two folders are exchanged, both names still exist, so the receipt has the stage's
  inode number to tell whether it happened. It also lists the files: a later job replaces a folder only if mete wrote
  everything in it. The cost is that an index file added to the output stops the next sync, with an error that names it.

## How it is tested
`TestCrashAtEveryOperation` runs nine jobs on `memfs`, which keeps only what POSIX promises. It stops each after every
operation in turn, with 12 seeds, by a kill or a power loss; cuts the power again during or after recovery; and checks
every promise made so far. Each of these faults was planted, and made a test fail:

| Planted fault | Caught by |
|---|---|
| the journal written before the data is synced | the crash test: "piece 2 is on record as settled, but its bytes are wrong" |
| staged folders not synced | the crash test |
| logs not synced at Open, after a kill | the crash test |
| writing through an adopted hard link | the crash test |
| the receipt's inode number ignored | the crash test |
| a piece rewritten during Sync recorded anyway | `TestWorkDuringSyncIsLeftForTheNext` |
| Sync retried after a failed fsync | `TestFailedSyncIsNeverReportedSaved` |
| delimiters not escaped | `TestRecordCannotSmuggleAnEntry` |

`FuzzScan` (386,000 inputs) and `FuzzEntries` (2.2 million) ran for 20 seconds each and found nothing.

## Wrong guesses
- The first version synced a folder's parent only when it had just made the folder, and a kill between the two seemed too
  unlikely to matter. The crash test failed on it at its first run: the next process found the folder, synced nothing, and a
  power loss then took the whole state. A fresh job now syncs the entire path.
- The receipt was first stored once. One flipped bit would have made mete disown its own output, and fetch it again or refuse it.
  It is now stored twice.

## Limits
The store notices a file that is missing or has the wrong size, at Open and at Publish. Bytes that rot, or a file that is cut
short and grows back while the peer runs, are found only by hashing. No real power cut was part of these tests, and
the darwin code was only compiled.

# A night with changes, without frozen lists

## The problem
With 1% of its files changed, a large tree took twice as long as under `rsync -c`. Half a million files then needed 250 to 269 MiB under `get`, and 287 to 305 under `agent`.
The lists of files were [frozen](million-files.md), which hid their pointers from the collector through `unsafe`.

## The roofline
One peer, 300,000 files, nginx into tmpfs, on four shared cores. The night took 22 s.

| Step | Seconds | Needed |
|---|--:|---|
| Two walks of the listing | 5.5 | Yes, or a blend could pass |
| A link for each file, and the removal of its old name | 3.3 | Yes, for an atomic switch |
| One read of the copy | 0.9 | Yes |
| The changes, and loading the kept packs | 2.1 | In part |
| Decoding, hashing and checking lists | 3.5 | No |
| A dozen other looks at each file | 6.6 | Some: each guards a step against another program's write |

So the floor is about half of what was spent. With three peers and 100,000 files, nginx's three workers alone use 5.0 processor seconds, or 1.7 s. All of `rsync -c` takes 2.2.

## What each change gained
Single runs on a busy machine. Times are from the phases and profiles of the night above, and memory is for 500,000 files.

| Change | Gain |
|---|---|
| One look at an unchanged file serves for its access and its receipt. It took three, and a read of its access list | 4.7 processor s to 1.8 |
| The store's second opening takes over the first one's survey | 0.6 s |
| The last look at the tripwires also gives the stamps for the record of hashed files | 1.0 processor s |
| `StoredAs` stops at the first page that differs, and a shared list is hashed once | 0.5 s |
| After its second of rest, the last pass goes on with the oldest checks, and does not forget them all | Not timed alone. A changed night of 100,000 files on ext4 reads 2.8 GB, where one pass is 1.9 |
| A table's second copy is copied, and not encoded again. The import updates the record of hashed files on all cores | Not timed alone |
| **No frozen lists** | **A loss:** the collector's workers took 3.6 processor s for 1.35. Package `dataset` no longer uses `unsafe` |
| A source keeps the pages of its newest listing. Those of the first had kept all its names alive | An agent's first night from 276 MiB to 238, with the next change |
| The last pass has 16 MiB of buffers, and not 32 | 16 MiB during the pass |
| A node waits in a goroutine. Its stopped timer had kept it in memory during the next import | About 20 MiB of an agent's live heap |
| A guessed ETag is spelt out only after the listing, and can then be borrowed | 8 MiB of an agent's live heap |
| Garbage is collected before a large table is made, a long listing closes its connections, and garbage has more room at other times | Together: `get` from 269 MiB to 260, and from 346 processor s to 294; `agent` from 301 MiB to 269 |
| The buffer of an import's records is sized at once | One peer: 248 MiB to 241, but only the first run had a sampler. Three peers on the busy machine: 267 and 276, after 268 and 266 |
| A seal's index names the job's own files by number. It had joined the stage's path anew for each | 42 MiB by the profile. A sealed night with changes had 335 MiB live before, and was not run again |

## Where it stands
At bc9eb3a3 on an idle machine of 32 cores: `bench/many-files.sh`, 100,000 files, three peers, three alternating runs.

| Night | 51a01f6f | Now | `rsync -c` |
|---|--:|--:|--:|
| First | 4.0 to 4.9 s | 4.3 to 4.4 | 4.7 to 4.8 |
| 1% changed | 4.3 to 4.8 | 4.2 to 4.3 | 2.2 to 2.3 |

**So the time has hardly moved.** The gains paid for the frozen lists, and for the HTTP shortcut that was removed on the same day.

The outside checks ran on six cores of that machine. These are medians of three, but 100,000 files were run once.

| Case | 51a01f6f | Now | Goal |
|---|--:|--:|--:|
| 10,000 files: first; same; 1% changed | 1.10; 0.54; 0.93 | 1.22; 0.47; 0.88 | 1.38; 0.91; 0.95 |
| To three peers | 1.37 | 1.51 | 1.58 |
| 100,000 files: first; 1% changed | | 7.3; 6.0 | 10.5; 8.7 |

These ran on four busy cores, with the disk's image in memory. The first row is a median of three, and the others are single runs.

| Case | Now | Goal | Cause of a miss |
|---|--:|--:|---|
| 1 GB in 101 files: first; same; one changed | 0.96; 0.28; 0.39 | 1.05; 0.40; 0.49 | |
| 10,000 files from S3: first; 1% changed | 2.45; 1.16 | 3.25; 1.24 | |
| From far nginx: first; 1% changed | 2.64; 1.84 | 3.35; 1.50 | 3,573 requests at 30 ms. A second run took 1.43 |
| 50 MB to 100 peers | 12.5 | 3.3 | 38 processor seconds on four cores, as for 51a01f6f. A second run took 9.9 |
| `verify` of a tree | 0.37 | 0.30 | Not looked into |

**Half a million files with changes still pass 256 MiB.** Three peers peaked at 258 and 259 on the idle machine, and at 266 to 276 on the busy one.
Agents peaked at 269 to 294. Both hold two lists of 50 MiB at once: `get` during the import, and an agent also while it lists beside the node that it still serves.

## Kills and power cuts
`bench/power-cuts.py` took 100,000 files through 20 nights, with 34 kills and 41 power cuts. The output was always one whole version, no saved chunk or unchanged file was read again,
and nothing was set aside. A build that does not sync a pack's files fails that trial.

Listings without end were refused at 153 and 166 MiB.

## Tried, or weighed
- **Looking at the old copy during the listing,** to warm a cold cache. Changed nights of 100,000 files took 8.4, 8.4 and 11.8 s with it, and 7.6, 8.3 and 14.7 without. It was taken out.
- **A tenth of the live heap as the least room for garbage,** and not a sixteenth. The peak was no different.
- **A link's target in `File.Object`** would save 16 MiB at both peaks, which should be enough for `get`. But job names, evidence and three old formats spell those two fields, so it was left.
- **Importing a window of the old list at a time** would save 56 MiB. Renames, doubts and the count of reads all need the whole list.

## Wrong guesses
- That the agent's extra memory needed a smaller `File`. Most of it was two leaks.
- That fewer looks at each file would show in the time on idle cores. They did not, beside the two removals.

# A million files

## The problem
On 32 idle cores a million files took 64 s and 1,142 processor seconds to reach three peers. `rsync -c` took 49 s and 178, without its server.
A night with 1% changed needed 293 MiB for 500,000 files and 590 for a million, against limits of 256 and 512.

## Where the time went
There was no one root. All figures are from `bench/many-files.sh`, one run each.

| Cause | Evidence |
|---|---|
| Too many threads | 300,000 files cost 268 processor seconds with 32 processors for each peer, 194 with 8 and 149 with 4, and took 16.6, 14.2 and 16.1 s. The kernel spun on the process's descriptor table and page tables |
| The web server | Its three workers were saturated throughout the listing, which was 40% of the night. Only fewer requests help |
| The collector, near a limit | With 500,000 files it ran 1,050 times, once for each 13 MB, and followed every file's pointers each time. At 300,000 files it took 18% of the processor time |
| `net/http` | About a third of a first night |
| Work on one core | For 500,000 files, a changed night spent about 10 s on decoding, hashing, checking and encoding the list |
| System calls | 23% of a first night, and 32% of a changed one. No pass was over 5% |

## What each change gained

| Change | Gain |
|---|---|
| Lists are frozen, so the collector does not scan them | Twice the collections for the same processor time, which let the room for garbage fall from an eighth to a sixteenth. By itself it saved no time at 500,000 files |
| The limit follows the least of six live heaps | Not timed alone. A collection counted up to 50 MiB of new garbage as live, and the limit rose with that |
| Hashes, the sort, and tables' pages are made on several cores | For 500,000 files: the digest from 0.7 s to 0.25, the record of hashed files from 0.9 to 0.3 |
| A record is decoded only if no equal list is in memory, and deltas use its pages directly | Finding the last copy's sizes went from 1.9 s and 60 MiB to 0.4 s and 17 |
| The second opening of a store repeats no early refusal | From 3.5 s to 1.2 on a changed night of 500,000 files |
| Walks go depth first, and read folders without package os | The check for foreign files from 0.8 s to 0.45, the sweep from 1.7 to 1.05. Level by level, each receipt page was decoded many times |
| A stat allocates nothing; the importer opens no file that it does not read; one stat serves for both the pin and the stamp | Not timed alone. Joined paths had been 11% of all allocation |
| nginx's listings are read without package json | Not timed alone. They had been 4% of a first night |
| Bursts of requests bypass the goroutines of `http.Transport` | 300,000 files on idle cores: 18.6 s and 328 processor seconds to 16.6 and 268. On four cores only 7% |
| Eight processors for small files | 16.6 s to 14.2, as above |
| An agent's job reads through the source that listed it | A source with no listing confirmed each file by a HEAD and a listing. 500,000 files had taken 114 s and 397 MiB, with 30 s of settling |
| An agent frees its stopped node, and opens older versions only if they can help | A further version had cost 120 MiB for 500,000 files |

## Where it stands
At 447d8a19, on 32 idle cores, a million files took 50.5 s, 746 processor seconds and 487 MiB. `rsync -c` took 49.7 s. That build also makes a third fewer requests in a listing.

A changed night of a million files now peaks at 502 MiB. One of 500,000 peaks at 250 to 269 under `get`, and 287 to 305 under `agent`, so that limit is still missed.

`bench/environment.sh` gave a conda environment of 11,151 files and 356 MiB to twelve peers in 4.1 s, on links of 1 Gbit/s. Twelve rclones took 39.0 s.
It ran in each copy, and `verify` passed. In a first try mete had its default low priority on four busy cores, and took 56 s.

On a shared machine that was busy, five nights of 500,000 files took 35 to 116 s, with little more processor time than usual. Nine later nights took 16 to 19 s. The cause was not found.
On an idle machine whose host withheld 61 processor seconds, a changed night took 29.5 s.

## Wrong guesses
- **That the collector was the root.** With it all but off (`GOGC=800`, 1.6 GiB), 300,000 files took 15.2 s and not 16.6.
- **That processor seconds on four cores would carry over.** After the first eight changes, a million files on idle cores still took 65 s and 1,093 processor seconds.
- **That an older version can be judged by versions and sizes alone.** nginx's ETag is a time and a size, so other files matched, and the version was always opened. The file's last name now counts too.

## Not built
- **A smaller `dataset.File`.** Moving `Object` and `Link` out would save 12 MiB for each list of 500,000, and change some sixty files. It is the next step for agents.
- **The list in a mapped file.** Its pages would count as resident all the same.
- **One read of kept files on a long changed night.** The last pass may rest for at most a second, so that no check is older than one pass. If the changes take longer, as for
  100,000 files, the kept files are read again. Skipping the first read would call pieces saved, and offer them, unread. For 10,000 files on ext4 there is one pass.

## Tests that changed
`NewReadOnlyCollector` is gone. The part of `TestListsShareWhatIsEqualAndNothingElse` that used it, and its planted bug, moved to `TestARecordSharesAListOnlyIfThatIsEqual`.
`TestTheLimitLeavesRoomInProportionAndKeepsToThePromise` asks for a sixteenth of room, where it asked for an eighth.

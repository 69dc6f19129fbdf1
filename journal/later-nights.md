# Later nights of a large web tree

## The problem
On 32 idle cores, 100,000 files in 10,000 folders took 5.8, 4.0 and 6.6 s to reach three peers on the first, an unchanged
and a changed night. `rsync -c` took 4.8, 2.1 and 2.2. The listing took 2.5 to 3 s of each, and much of what followed ran on one core.

## Why a folder costs three requests
| Request | What it guards against | Verdict |
|---|---|---|
| The first walk | | Needed |
| A HEAD for the folder's largest file | A stale cache, a redirect or a hash that the listing does not show | Kept. A night that reads nothing has no other way to see these |
| The second walk | A blend of two releases | Spared if the first equals the last run's, and no HEAD adds anything |

An agent already counted its last walk. `note-walk` now keeps a hash of it for the next process. Two walks agreed on that tree once, so it is no blend.

Two more ideas were rejected by argument:

- **Walk only the changed folders again.** A folder that seemed unchanged may change just after it was listed, and before another is first listed. That is a blend.
- **Make the HEADs during the second walk.** It saves no request, and both would share one limit on the requests that are out.

## What each change gained
Processor seconds of three peers, from profiles of `bench/many-files.sh` with 40,000 files, on four cores that other work was using. One run each.

| Change | Measured in | Before | After |
|---|---|--:|--:|
| One walk of an unchanged tree | A peer's requests | 12,109 | 8,109 |
| The second walk builds no files, the first builds them outside its lock, and goroutines are reused | The listing's workers, changed night | 3.76 | 3.11 |
| Two of three readers of the record take only its header, and pages are decoded four at a time | `ReadPast` on the main goroutine, unchanged; changed | 0.61; 0.76 | 0.13; 0.62 |
| A table's pages are encoded four at a time | `WriteTable` on its caller's goroutine | 0.37 | 0.14 |
| A pack's base is read in parallel | The links' reading goroutines, changed night | 1.17 | 0.53 |
| The importer opens bare descriptors | `OpenSaved` | 0.85 | 0.63 |

The parallel ones move work to other cores, and save none. Three runs of each build, all changes together:

| Night | Seconds before | After | Processor seconds before | After | MiB before | After |
|---|--:|--:|--:|--:|--:|--:|
| First | 7.5 to 14.9 | 7.6 to 10.0 | 24.8 to 28.6 | 25.2 to 26.5 | 188 to 197 | 182 to 200 |
| Unchanged | 4.5 to 8.9 | 3.2 to 4.0 | 13.5 to 14.4 | 11.0 to 11.7 | 109 to 112 | 109 to 110 |
| 1% changed | 8.2 to 13.1 | 7.5 to 10.6 | 27.9 to 28.6 | 26.7 to 27.8 | 177 to 200 | 191 to 202 |

Only the unchanged night's gain in time is beyond the noise. It was not measured again on 32 cores.

## What is left
- A changed night walks the tree about seven times, for a fifth of its processor time. Stats take about as much, and no single pass is over 5%.
  Each guards its own step against another program's write, so none was dropped.
- A changed night still decodes and names the last job four times. Keeping it between those steps would raise the peak memory.
- It reads the kept files twice, once to load them and once in the last pass. The first read is 3%.
- On a first night a tenth of the processor time is spent on the links' reading goroutines, of which a peer of three has four.
- A sealed tree gets room for packs from 1,000 small files on. A smaller one keeps the pieces that its size gives it.

## The single walk, tried from outside
400 random trees of 24 folders were changed, changed back or rolled back at a random request of a later run, with no marker or with one of three kinds.
In about half, `note-walk` was damaged, missing or out of date. No copy was a blend, and the run after each took the newest release.
Three runs kept their copy and stopped, because the marker was missing just then.

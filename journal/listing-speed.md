# Listing a large tree

Pages of S3 keys bypass most of the SDK's decoder, an unchanged store is listed once, and a web tree gets at most 2,000 `HEAD`s. This stands, short of the floor.

## The problem, and the floor
100,000 files in 10,000 folders on nginx took about 3 s of every night: two walks and 11,000 `HEAD`s, or 31,000 requests.
nginx spends 1.3 to 2.5 processor seconds on those, so with a worker for each peer that is the floor. mete spent 5.8.
After the JSON parser had been replaced the profile was flat: net/http took 40%, and nothing else over 8%.

Three `mete plan`s at once on 32 cores showed another cost. That host was contended, which makes waking a thread dearer. One run each, and two with no setting:

| Setting | The listing ends after | System time of one peer |
|---|--:|--:|
| None | 5.2 s; 5.9 | 6.1 s; 6.7 |
| `GOGC=400` | 4.6 | 6.3 |
| `GOMAXPROCS=8` | 3.1 | 2.6 |
| `GOMAXPROCS=4` | 2.7 | 1.4 |

So on many idle cores, handing a request between goroutines costs more than the request. I had guessed that the collector was the main cause.

## What each change gained
On four cores that other work was using.

| Change | Measured in | Before | After |
|---|---|--:|--:|
| Keys in the usual spelling are cut out before the SDK decodes a page | A page of 1,000 keys | 18.8 ms, 2.9 MB | 2.6 ms, 1.0 MB |
| | `plan` of 10,000 keys at 30 ms, one run each | 1.19 s, 0.98 processor s | 0.95 s, 0.54 |
| A store whose listing is the last run's is not listed again | LISTs for 3,000 unchanged keys | 7 | 3 |
| A `HEAD` in only the 1,000 folders nearest the top | Requests for the tree above, by count: first night; unchanged | 31,000; 21,000 | 22,000; 12,000 |
| A read grows its stack once, at its start | `newstack`, in a `seal` of 10,000 files | 0.27 s | 0.14 s |
| A listing's goroutine takes its next request itself | `plan` of the tree above, three runs | 2.1 to 3.5 s, 4.0 to 4.3 processor s | 2.3 to 3.0 s, 4.4 to 4.6 |

**The last shows no gain on four cores, and may cost a little.** It is meant for many idle ones, where it has not been timed. Time it there before relying on it.

With all of these, and the same day's work on parsing and on bursts of requests, that `plan` went from 3.7 to 4.3 s and 6.6 to 7.2 processor seconds (3ef53098)
to 2.3 to 3.0 s and 4.4 to 4.6. Its peak memory went from 113 to 120 MiB, to 111 to 174.

The cap on `HEAD`s reverses [an earlier verdict](later-nights.md). Every read still checks its ETag and path, so a rule that the sample misses fails the sync and cannot mix it.
On a night that reads nothing, a new redirect of only the small files in a deep folder now goes unseen. That was already so for any file but its folder's largest.

## Tried or weighed, and dropped
| Idea | Why not |
|---|---|
| Sparing small allocations: URLs for errors, copies of headers, parsed queries | 5% fewer bytes, and no change in time |
| The second walk beside the `HEAD`s | It would hide about 0.15 s, and need a third walk wherever a `HEAD` adds anything |
| The second walk beside the sync | Peers could begin different jobs from different blends. On a first night nginx's workers are busy with reads anyway |

## Beside the rivals
Medians of three, on those four cores, where the outside checks want six. s5cmd was not run.

| Case | mete | Goal | What is left |
|---|--:|--:|---|
| `plan`, far nginx; far S3 | 0.96 s; 1.11 | 1.12; 1.30 | |
| 1 GB from far S3, to one peer; `seal` of it | 1.31; 1.11 | 1.53; 1.80 | |
| The same, to three peers | 2.74 | 1.95 | 9.3 processor seconds fill the cores |
| 10,000 files from far S3: first night; 1% changed | 3.73; 2.46 | 5.91; 2.24 | The listing takes 0.8 s, and the work on the copy the rest |
| 1,000 files from far nginx: first night; 1% changed | 0.95; 0.84 | 0.68; 0.48 | Two walks, 1,000 `HEAD`s and two questions about the seal take 0.42 s |
| 100 MB from far nginx | 0.57 | 0.38 | Three round trips come before the first read, and reads wait to be confirmed |
| `seal` of 1 GB; of 10,000 files | 0.52; 1.06 | 0.38; 0.91 | The rival reads a local folder. 15,500 requests take 2 processor seconds |

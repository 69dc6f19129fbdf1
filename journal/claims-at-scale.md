# What claims cost at 800 peers

## The problem
`three-hundred-liars` was not done after 175 s, where the limit is 139. On 32 cores the processors were full for 45 s, and peers held 10% by then. A profile put 26% in walking
reader orders, 19% in signatures and most of the rest in the ledger. Worse, it fed itself: a peer that had yet to fetch the others' claims thought that they had signed none, and read and signed
in their place. The worst peer read 43 shares, against a limit of 28.

## What changed
These went in together, so we know their sum and not their parts.

- The search for a quorum walks down a piece's order, and stopped only when the claims needed passed the claims *and convicts* seen. With 3 in 8 convicted, convicts grow almost as fast as the need, so each
  search walked hundreds of ranks. It also allowed itself a margin as large as a quiet night's whole quorum, and now allows 8. (The run below had a version that stopped by the claims alone. That missed a quorum which
  the test's naive version of the ledger finds.)
- The first readers of long orders are kept instead of derived again.
- A peer signs at the end of a stripe, since part of one settles nothing; and large fleets have four stripes rather than eight.
- A peer goes over all pieces, to see which it should read, every 1.3 s at this size and not twice a second.
- A peer that is behind with its notes suspects nobody of signing too little.

| One run each | Time over floor | Worst reads | Processors busy |
|---|---|---|---|
| Before | not done at 110 s, when it was stopped | 43.4 shares | 67% |
| After | 1.26 | 20.5 shares | 47% |

## Wrong guess
That signatures were the cost, as we had feared from the start. They were a fifth. The larger part was our own loop, whose bound had been reasoned out for a night with few convictions.

## The machine ran out of threads
In one run of `65ce0c8`, 263 of the 500 honest peers exited with status 2, and their logs were not kept. Two whole runs on our own machine held, and peaked at 8,000 threads.
So we repeated it on fresh 32-core machines, keeping the logs and counting threads. In the first two rows all runs but one were stopped at 35 s, by when the convictions have come.

| Code | Runs | With exits | Peak threads, of the 32,768 that `pid_max` allows |
|---|--:|---|---|
| `65ce0c8` | 7 | 3, of 169, 157 and 167 honest peers | about 32,680 in those; 6,600 to 7,000 in the rest |
| evidence filed one dossier at a time | 9 | 0 | 6,300 to 6,400 |
| and no trial rename (`052e0e8`), run to the end | 6 | 0 | 6,200 to 6,600 |

In the run whose stacks we read, 268 processes, liars among them, had died of `pthread_create failed`. Between them they had 26,845 goroutines inside one call: `os.Rename`, under `renameio.WriteFile`.

Colluders sign the same root, so one refutation convicts hundreds, and each conviction filed its evidence on a goroutine of its own. Each found the job's file missing, and set out to write it. `renameio` begins
with a trial rename from `$TMPDIR`, and Linux lets one rename between folders proceed at a time on a file system, which here all 800 peers shared. While the first writer queued, the file stayed missing and the rest
joined the queue; and Go gives each blocked call a thread. A peer alone on its machine would have had 300 threads at worst, and lived.

Dossiers are now filed one at a time, and the trial rename is gone too. `TestConvictionsDoNotTakeAThreadEach` makes every write block, and fails without the lock.

We first looked for a panic, since Go's status for one is 2, and found none; nor did the race detector, in three runs of 120 peers with 45 colluders. Threads had been our guess, and we
doubted it because a run that holds shows no sign of coming close: the queue either forms or does not.

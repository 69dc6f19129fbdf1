# How a night begins, and what that costs

## The problem

With 800 agents, a night that changed 300 chunks paid 2,100 to 2,500 for the pointer alone, and an idle day paid 1,152,000. The median job began 3.0 s after the pointer moved. The pointer, the list of releases and a list of checksums were in no count.

## Checking without reading

| Option | Verdict |
|---|---|
| A HEAD, and a GET if that differs | Used for object stores, and for servers that give no ETag or ignore conditions. A move takes one more round trip. |
| Remember the HEAD's version with the GET's bytes | Rejected. Behind mirrors that disagree, the new version would be tied to the old bytes for ever. The version must come in the same answer as the bytes. |
| A conditional GET | Used for web servers. `mete vault` had to learn it, and must not answer it from the version that it keeps for ranged reads, which may be out of date. |
| Never believe a time and a size | Rejected, since nginx would then cost a chunk for each check. |
| Carry the pointer in a notification | Rejected. It is not signed, so each node must ask the vault anyway. |

The ETag of an S3 store other than AWS's own [counts as a time and a size](bugs/gateway-hides-pointer-move.md). A time and a size are believed only in a routine check, once the bytes have been read two seconds after that version was first seen, and for an hour. Every check that somebody has asked for reads the bytes. The publisher also gives any 16 pointers in a row different lengths. So a miss needs a writer other than this mete, and then lasts until the first agent's hourly read, or the next wait.

**A wrong guess:** the first padding went by the serial, which I took to count moves. It follows the clock. A trial on a real nginx, with the pointer's mtime held still, showed lengths of 646, 645, 647 and 645. The padding now goes by the last pointer's length.

| Reads of the pointer | Before | After |
|---|--:|--:|
| One move, 4 agents with no roster | 10 to 15 | 4 |
| An idle day of 800, by `mete plan` | 1,152,000 | 0, or 19,200 on nginx |
| Five runs of `get`, four of them killed | | 1 |

The pointer stays under a kilobyte however many releases there are. Only a node that is given an older release by its name reads the list of releases. An agent of that kind reads it again after each publish.

## Counting

A document is read before anybody knows which job it belongs to. So it cannot be counted first, as other reads are. A look puts it down to the data that it then finds, and keeps it in the state folder. A HEAD refuses a list that is larger than `--max-reads`. A kill between the read and the count leaves that read uncounted. Counting costs a night one more durable write.

`mete plan` now counts what its own look has read of the seal. The trailer and the pointer count for each node, and the list of files for each buyer.

| Chunks | 3 nodes | Plan | 30 nodes | Plan |
|---|--:|--:|--:|--:|
| A publish | 312 | 318 | 366 | 372 |
| The same, with a restart in mid-sync | 313 | 318 | 396 | 408 |
| A rollback | 3 | | 30 | |
| A restart, and idling | 0 | 0 | 0 | 0 |

For a while the test held a later sync's data only to the ceiling, because one run in about 30 paid 373 chunks with 3 nodes and no fault. The cause was a lone volunteer that never formed a crew. Since that was mended, 90 runs have kept to the forecast, to which the test holds them again.

Its nodes share the test's process. So a kill is a stop from which nothing is heard, and whose writes are undone. With one in mid-read, 3 nodes pay 313 to 316 and 30 pay 372 to 395.

**A long `--every` does not make an idle day cheap.** An idle agent has timers of 100 ms, so a day of fake time took 2 minutes for 3 nodes and 18 for 30, on a busy machine. In that one run it cost no chunk.
The test has the agents make a day's checks at a faster pace, and holds both their requests and their chunks to the plan.

**The pointer is still counted after it is read.** Nobody knows whether a conditional GET will be billed until it has been. To count it first would take a sync before every check, or one more round trip and a sync before the news goes on.
A list of checksums could be counted first, but it would need an account of its own until the data is known. That was not built.

**At the cap,** a time and a size were meant to stand for a document. That rule never applied, since it compared the job with no files, so each capped `get` bought the list again. Had it applied, `get` could have finished a withdrawn release.
Now such a `get` stops and asks for a higher cap, though it might have finished from its peers. A document of one chunk is read all the same.

## Where the time goes

This kernel has no netem, so a proxy put 100 ms between all agents and the vault. There were 4 agents with 10,000 files, on four cores of a machine whose load was 40 to 80. So the times are rough, and the counts of round trips are exact.

| Step | Before | After | Change |
|---|--:|--:|---|
| `status --wait` asks the first agent to check, with no roster | 1.5 s | 0.5 s | It asks each agent as soon as that has answered, and no longer waits for the whole fleet, or for a frozen node's timeout. |
| One notification | 3.5 round trips | 2.5 | The first tags go with its head. |
| From a notification to the look | 4 round trips | 2 | The look takes the pointer from the check. |
| The note of the pointer | 2 syncs before the news goes on | none | It is written beside the read of the trailer. |
| A wait, when nothing has changed | A look, which parses the list of files | One request | |
| The end of a wait | Up to 2 s late | A tenth of its time, and at least 0.2 s | A fleet of 800 still pauses for 2 s. |

Together, the median job began after 1.2 s, where it had taken 2.5 to 2.8. With a roster of 8 and 3,000 files the gain was within the noise: 1.1, 1.3 and 1.9 s, against 1.3 and twice 1.4.

A model of the notifications alone, with 800 agents in three regions that each poll once a minute, gives each change's gain by itself. It has no processor time.

| Until an agent's look has the pointer | Median, s | 99%, s |
|---|--:|--:|
| Before | 0.78 | 1.02 |
| The look takes the check's pointer | 0.61 | 0.82 |
| And a notification has one round trip less | 0.55 | 0.72 |
| And an agent whose own poll finds the move tells 100 | 0.48 | 0.66 |

A fleet with no roster also [forgot whom to tell](bugs/idle-fleet-forgets-whom-to-tell.md) after an idle hour.

## What still stands in the way

- **Each check opens a new connection,** which is one of its two round trips, and over TLS more. That is on purpose: on a kept connection, a [repeated answer](repeated-answers.md) could hide a move.
- **The trailer takes one more round trip.** To read it beside the pointer, on a notification's word, would let a liar spend chunks.
- **The rest is the processor and the disk.** A trace of one agent shows no timer between the pointer and the job. It shows the import, and some 45 syncs, which would take half a second at 10 ms each.
- **From `done` to `switched` took 0.06 to 0.2 s,** with about 15 syncs. In the first night under `--hard-links` it also syncs the whole disk, because the old version's files have become read-only.
- **An agent with no roster takes 1.04 s to stop,** against 0.04 s on a roster. It waits for the goodbyes of nodes that are stopped with it, which would otherwise stay down in the status. I left that.
- **Under `--seal`, a sync lists `mete vault` for its modes.** With 100 folders that is 102 requests, and a rerun of 10,000 files takes 0.33 s in all. It closes what the source has closed since sealing, so I left it. A repository is never listed.
- **A restart of 800 agents with no roster took 13 s until the last switch.** The median agent used 1.9 core-seconds, and eight shared each machine. The last machines used half as much again for the same work. The wait ended 5 s later still, which was not traced.

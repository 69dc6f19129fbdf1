# Memory and descriptors belong to the process

An agent's memory and open files grew with its datasets, and with the versions that a burst of releases left behind. This entry says what held them, and what bounds them now.
Each figure is of one run, on four cores of a busy machine, with a build that wrote a heap profile whenever the live heap rose. Other changes of the same day are in the later runs.

## Connections

Thirty datasets of 1,000 files, with a vault 50 ms away, held 6,420 sockets and 306 MiB, and took 15.6 s.

| Option | Verdict |
|---|---|
| Dials wait for a place | Not built. The request has been charged by then, and its watchdog would blame the vault. net/http also goes on dialling for a request that has ended |
| One transport for each server | Not built. Datasets differ in proxy and certificates, and it bounds nothing if they have many servers |
| **The limiters share a stock of 512 places** | Chosen. A request waits there before it is charged. A limiter may hold as many places as it leaves free, so one alone has its 256, and busy ones come to equal parts |

A vault that hangs gives no place back. So each limiter may also have from 2 to 16 places whatever the others hold, and none ever waits for another's release.
Idle connections are closed by the dial that would pass 256 beyond the places taken, the quietest dataset's first.

With twice the places in that bound, the same case held 1,171 sockets and 183 MiB, and took 6.6 s. The bound was then tightened, since 700 of those were idle.

This does not end [equal-files-use-up-ports](bugs/equal-files-use-up-ports.md). That needs few connections at a time, but a new one for each file.

A process also takes at most half of the user's inotify instances, as it did of the watches. One instance for all would be better, but two datasets may share a file, and would then share its watch.

## Thirty datasets

The guess was that too many syncs ran at once. That was the smaller part: with 30 datasets of 12,000 files, 193 of the 227 MiB at the peak were still live when all were done.

| Change | Gain by itself, in live MiB |
|---|---|
| The vault's queue lets go of its reads, and their buffers | 30, idle |
| Two twins are built at a time | 13, after the last sync |
| A turn costs memory | About 17 at the peak, and 10 of stacks. The night took 25 s in place of 35, with the two above |
| Encoders and decoders that are not in use are freed | 135, idle after a night of deltas among three agents. Nobody had reported this |
| The spool of digest parts keeps 128 KiB in memory | 6, idle; up to 90 by arithmetic, for datasets of gigabytes |
| The last passes share 36 MiB, and the heap's limit follows a mapping at once | The peak fell from 262 to 215 MiB among three agents with different priorities, together with packed lists |
| Lists are packed from the start, if there are many datasets | See the next table |

| Peak MiB, first night and 1% changed | Before | After |
|---|--:|--:|
| 30 datasets of 12,000 files, in folders | 334 | 203 |
| The same from a vault over HTTP; "before" has the first four changes | 304, 433 | 216, 241 |
| Three agents, 30 datasets of 2,000 files, each agent with other priorities | 291, 408 | 213, 215 |

The last row's fleet read 67,426 chunks on its first night, beside 68,598 before, and the data has 66,000. So waiting for memory made no node look dead.

A sync counts against the budget of 32 MiB while it imports, fetches or reads back. One that has stalled does not, so different orders cannot deadlock.
A dataset that another node has begun has twice the budget. Beyond that it waits, and its peers may read its share, as for any slow node. To begin at once would let any fast node lift the bound of every slow one.

At first one large sync could fill the budget, and the others then began one a minute: [large-sync-holds-small-datasets](bugs/large-sync-holds-small-datasets.md).

**What remains.** An idle dataset still has its job, with a packed list, about 19 goroutines and 3 open files. That is about 200 bytes for each file, as if all were one dataset.
To drop the job would need a node that wakes for a caller, and with no roster its heartbeats keep the seats. A dataset that waits holds its packed list too.

## The burst

Five moves of the pointer took 15 of 800 agents past 256 MiB. The guess was that abandoned jobs lingered. They do not: after 50 moves the live heap was 22 MiB.
Nor is it the number of peers: among 120 agents with little data, the meeting point peaked at 62 MiB and the others near 50. The profiles showed two costs of the versions that a burst leaves.

1. **An import kept 8 MiB of each version that it searched,** in each of four workers. It now keeps the first, and reads the others by the extent. The facts that named a chunk travel with it, so no bytes are read a second time and taken for the first.
2. **Pruning read all of a version that had been overtaken between its last pass and its switch,** to compare its digest. That took 55 MiB, and held up the next switch for a whole reading of the data.

| Peak of the worst agent | Before | After |
|---|--:|--:|
| Two agents, 150 MB, 50 moves; the first change alone; live MiB | 73 | 46 |
| Seven agents, 200 MB on ext4, five moves; live MiB | 76 | 39 |
| The same, resident MiB; the night before the burst took 115 and 123 | 189 | 123 |
| The same, seconds from the last move to the last switch | 8.1 | 3.2 |

One machine never reached 289 MiB, so only a large fleet can show that nothing else was at work there. It could not add delays between peers either.

An ordinary night's 115 to 183 MiB is mostly garbage. The live heap is 30 to 40 MiB, and the collector lets a busy heap grow to 160 MiB on purpose. That was left alone.

# `TestFleets/crashes` missed its deadline, and was not hung

It failed once in CI. Nine peers took 80 s, where 11 is usual. The tenth is paused until they have saved everything, and held 100% at 90 s.
The peers' logs were not kept, so we tried to get the same picture. Each row is one run, on three cores.

| Conditions | Time to the last `done` |
|---|--:|
| Quiet | 11 s |
| 12 busy loops; 36 | 15 s; 22 s |
| Other programs' writes make a sync take 100 ms | 26 s |
| The same moment, with the disks in memory | 12.5 s |
| The same moment, dea0d410 on the disk | 13 s |
| `strace` adds 300 ms to each sync, beside other load | Missed, with a peer at 99.7% and no `waiting` |

Our first guess, that peers at niceness 10 were starved, explains little. Slow syncs explain it, and in that run the fleet gained ground until the deadline.
This scenario's chunks are tiny, and its time follows the disk's more closely than it did in dea0d410. The likely reason is the bound on what a power cut can cost, which has reads wait for syncs.

**Fix.** The lab's fleets in tests are `Sheltered`: their peers run at niceness 1. CI's own background work [no longer holds up the disk](quick-tests.md).
We also moved their disks to memory, and undid that, since it made the tests ask for less. They can still miss their deadline on a disk that other work chokes.
No limit, seed or timeline has changed.

**The niceness is back at its default.** A second reader noted that this entry itself rejects niceness as the cause, so the tests asked for
less with no sound reason. `Sheltered` is gone.

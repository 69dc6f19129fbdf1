# Why `thousand` seemed to get slower

## Most of it was the machine
`thousand` had gone from 1.20 floors and 58 core-seconds per GB at 5224fb4 to 1.44 and 78. But 5224fb4 had run second on its machine, and each slow figure was a machine's first run.
[A fresh virtual machine is slow to supply memory](processor-cost.md), which we had known and forgotten. After 90 GB of `/dev/shm` had been written and removed, 3ef53098 took **1.22 floors and 61**, in one run under `perf`.

## The rest was surplus links
Profiles of the two builds were equally flat. Counting packets showed a difference, and switching suspects off one at a time found it.
These are 80 peers with 7 MB at 4 Mbit/s, on four busy cores, one run each unless a range is given. A full link shows as 94%.

| Build | Packets a peer | Use of the link, mid-way |
|---|--:|--:|
| 5224fb4 | 3,030 to 3,230 | 94% |
| 3ef53098 | 4,320 to 4,450 | 88% |
| With no alarms | 3,800 | 91% |
| With no trials of lanes | 5,130 | 83% |
| With no request at each offer on an idle link | 4,670 | 87% |
| Keeping young links, but with no cap on dials | 4,730 | 88% |
| Neither keeping nor capping | 3,460 | 92% |
| **Only the cap. Chosen** | 3,490 to 3,580 | 92% |

bed300f2 kept a replaced ring link for 2 s, so peers had 18 links at the start where they had had 12. The harm lasted for the whole job, presumably because the fleet starts unevenly and its leaders run dry.
Alarms cost about a hundred small writes, once for each job, and were left.

## 100 peers and 1 MB
That took 21 processor seconds, where 5224fb4 took 16. Counting dials by their caller showed 20 probes a peer, and 13 dials for rings.
A peer doubted any neighbour that hung up, even a caller that had only found a better one. Its probe made a link, which it pruned, and then the other peer probed it.
Now only a link that this peer dialled raises a doubt. Links fell from 25 a peer to 12, and processor time from 26 s to 20 in the same minute. With a peer absent or killed, twelve peers took as long as before.
Of the 44 handshakes that a peer still begins, 32 are its calls to partners.

## What else was tried
| Trial | Outcome |
|---|---|
| A beat and a tick of 200 ms, with windows twice as wide | 9% less processor time, but 1.33 floors for 1.20, and 70% more packets. Dropped |
| An array in place of a map, for the pieces that do not compress | Kept. The map was 2% of the profile of 1,000 peers. Not timed alone |

Of 2,550 core-seconds in `thousand`, writing pieces takes 13%, the kernel's packet work 13%, choosing pieces 8%, ticks 7%, the runtime's monitor 6% and allocation 6%.

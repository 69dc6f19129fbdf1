# Why 10,000 real nodes read two copies

**The problem.** `bench/crowd.sh` on 15 busy machines, with 64 seats and 2 MB, read 2.07 and 2.19 copies. The goal with failures is 1.5.

**Islands.** The first guess was that live holders' beats came late. But the meter showed that one region had read nearly a whole copy by itself, and on its
first machine twenty holders lost their seats together at 15 s. The script gave each region three `--join` addresses of its own. Those nine nodes named each other, but a node stopped
calling its `--join` once anybody had briefed it. And a full callee turned a caller away with no word of the seats. Two groups of 16 in one process showed the same in four runs of four.

Each call now carries a sample of the caller's table, and one that shows other holders is kept. A node that others enter by calls its own addresses until it has reached them.
At first any answer counted as reached, and half of the test's runs still failed. Now it takes a link, or an equal sample.

**Holders that lose.** With one list for all, 172 nodes held a seat for under 2 s, and read 0.42 copies between them. Half a second is too short to wait for a rival
on starved processors. A holder now waits twice as long as it has seen a rival's word take, up to a quarter of `--patience`.

| 10,000 real processes; one run each | Copies read | With a partition |
|---|--:|--:|
| Before | 2.07 | 2.19 |
| Islands merge. They now lasted 8 s, as the nine nodes' calls queue behind 2,200 others | 2.26 | 1.69 |
| And one list of 64 addresses, and [exports in both directions](seats.md#exports-in-both-directions) | 1.72 | 1.64 |

So the first mend alone showed no gain at that size. The longer wait has only been simulated: 300 nodes that wait 300 ms for each turn at a processor, with the script's faults,
read 1.57, 1.58 and 1.51 copies, and now 1.41, 1.42 and 1.51. Up to half of `--patience` gave no more. Two quiet nights took as long as before.
900 real processes on one machine never showed the fault: 1.20 copies before the islands' mend, and 1.19 after.

Not built: starting each holder at a random place in its share, so that two holders of a seat read different pieces. The loser would have to go on exporting.

**A warning ten times a second.** A node that had waited for its first neighbour kept saying so for the rest of that period while pieces came, since the text names an overdraft that shrank with each.

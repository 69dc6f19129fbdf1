# How long a node waits for the list of files

**The problem.** Once [the list travelled between nodes](sections-travel.md), a fleet could sit idle before its job. With 800 agents and no roster, a first night's jobs began after 4 to 8 s, against 1.3 s with a roster.
A dead node of `--join`, or one slow buyer, cost 17 to 39 s.

**What the logs showed.** The first guess was the tree's depth and its links between regions. But even the first job began only after 4.1 s, which is when the shortest patience ends, and the others began in waves at the times of the random polls.
So no tree had formed. The three nodes of `--join` had used 5.5 to 7.4 s of processor since the last release, and the median node 0.6 s. On later nights, after the early rounds of introductions, one node bought and the median job began after 2.1 to 2.3 s.
The inference is that callers hung up after 1.5 s and called again, which kept the queue full. The logs have no line for a call.

## Options

| Option | Verdict |
|---|---|
| Relay the list while it arrives | Not built. A node would pass on bytes that it has not judged, and be blamed for them. Links within a region cost little anyway. |
| Have the buyer report its progress | Rejected on paper. A liar reports anything, and no report tells a slow buyer from a slow vault. Only a second purchase does. |
| A shorter patience | Rejected on paper. With a slow vault all nodes would buy. |
| Wait by the place in the queue: 1, 3, 9 s | Chosen. The number of buyers grows with the logarithm of the time. It replaces the flags for a node that is buying and for one that was busy. |
| Keep a silent call open, and go on | Chosen. It replaces the growing timeouts and the repeated calls. |
| Meet first at the best ranked known node | Chosen. Only the first of each such group calls `--join`, and the same nodes serve when those are dead. |
| Wait less for each further silent address of `--join` | Tried and dropped. With busy addresses it saved 0.4 s, and 16 nodes bought in place of 5. |
| A queue for each region at the nodes of `--join` | Chosen, by the roster's rule: while it costs less than a chunk for each node. |

## Measurements

These are 800 nodes on the network in memory and in fake time, in three regions that are 60 to 140 ms apart, with a rough model of TCP's slow start. They begin within 0.8 s, and each knows 24 others.
The list has 280 kB, and takes the vault 0.3 s. Times are from the first node's beginning. Each case was played once. Processor time is not modelled, so the busy cases show only the limit of 250 calls a second, and did not collapse as the real run did.

| Case | Before: median, slowest, purchases | After |
|---|---|---|
| A roster | 0.4 s, 0.8 s, 3 | 0.4 s, 0.8 s, 3 |
| Three addresses to join | 1.1 s, 2.5 s, 1 | 0.7 s, 2.3 s, 2 |
| The same, and the nodes know nobody | 1.7 s, 3.7 s, 2 | 0.9 s, 2.0 s, 3 |
| Each address has just had 1,600 other calls | 4.6 s, 6.0 s, 2 | 2.6 s, 3.6 s, 5 |
| The same, and the nodes know nobody | 4.8 s, 5.7 s, 3 | 4.0 s, 4.5 s, 4 |
| The addresses are dead | 12.0 s, 16.3 s, 95 | 0.8 s, 2.1 s, 19 |
| They are frozen | 10.5 s, 14.5 s, 68 | 3.4 s, 5.5 s, 20 |
| 240 other nodes are frozen | 1.2 s, 2.6 s, 1 | 0.9 s, 3.2 s, 3 |
| The vault takes 3 s | 4.2 s, 5.6 s, 5 | 3.2 s, 4.4 s, 6 |
| A roster, with 240 frozen | 1.8 s, 3.8 s, 2 | 0.5 s, 2.0 s, 3 |
| A roster, with 240 that promise for ever | 6.3 s, 13.8 s, 7 | 0.9 s, 2.5 s, 3 |
| A roster, whose first buyers freeze | 4.8 s, 4.8 s, 3 | 1.3 s, 1.3 s, 3 |

The changes were not measured one by one. The row of nodes that know nobody shows the regions' queues alone, the dead nodes of `--join` show the known meeting points, and the frozen buyers show the wait by place.

## What it cost, and what is left

- A purchase that takes over 1, 3, 9 and 27 s is begun by one more node each time, in each region that buys.
- With all nodes of `--join` dead, nodes agree on no one meeting point, and about 20 of 800 buy.
- Each frozen or overloaded address of `--join` still costs a second.
- A meeting point that lies about places, in the widest circle, holds its callers until their patience ends or a poll finds the list.
- A node that is killed loses what it had received of a list, which costs only time.
- The run of 800 real agents has yet to be repeated.

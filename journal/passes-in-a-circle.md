# Passes in one circle, as advice only

2027-01-08. **Decision:** after a lie, each peer checks the peers before it in one seeded circle, on credit. The budget and the backstop keep each piece's own order.
[The design](../docs/design/passes.md) has the rules. A *part* is n/k chunks, and L is the longest run of liars in the circle.

## The problem

Passes followed each piece's own order, so a forgery lasted as long as the longest run of liars in 10,000 or more orders. On an idle machine of 32 cores, `attack-800` took
3.8 floors, and the worst peer read 10.6 shares. The download ended after 62 s, and the passes took 90 s more.

## Options

| | Why, or why not |
|---|---|
| One order for everything, beginning in the circle | Argued: one dead peer doubles its neighbour's reads, and 300 dead cost some peer 4.4 shares instead of 1.1 |
| A second order in the ledger and the gate, as in b54cbc4 | It deadlocked there, and needed three mends of the gates |
| **A second order in `advice` alone** | No promise depends on it. The credit was already large enough |
| Secret passes | Argued: 300 forgeries need about 9 parts |

## What each rule gained

Simulated, in floors, on two to four seeds.

| Change | Night | Before | After |
|---|---|---|---|
| The circle, and a convict's pieces are read like a dead peer's | `collude`, 48 peers | 1.52 to 1.53, up to 5.1 shares | 1.26 to 1.29, up to 3.3 |
| The same | `never-open`, 48 peers | 1.03 | **1.32 to 1.76** |
| The nearest unsuspected peer is always checked | `never-open`, 48 peers | 1.32 to 1.76 | 1.08 to 1.10 |
| The level waits a quarter of a long job | `collude`, 80 peers, a floor of 310 s, L = 7 | 12.7 and 13.2 parts | 10.6 and 10.2 |
| A longer wait between passes in a long job; **dropped** | The same | 1.13 | 1.20, and the same reads |

The first three rows had the attacks aimed at the old orders, which flatters the circle. They now aim at the circle's longest run, and `aim` has the readers of the passes delayed first.
So aimed, `collude` among 200 cost the worst peer 7.1 parts where L was 5, and 10.3 where it was 8. The long job above still passes the bound of L + 3 by up to 0.6 parts. That was not traced.

A starving peer could spend the passes' credit on its stall: 8.0 parts where the median was 2.6. Such guesses now stop at a quarter over the calm credit. That was not measured alone.

## With 800 real peers

`attack-800`, one run each, on 32 cores, which the full rates keep 69 to 77% busy. The final rule has not run at the full rates. Other work on the swarm and on gossip landed in between.

| Passes after a mismatch | Seed | Floors | Worst peer's shares |
|---|--:|--:|--:|
| 1, 3, 5, then one at a time; the old aim | 11 | 2.19 | 4.3 |
| 5, then one at a time | 21 | 2.05 | 5.8, after 6 passes |
| The same | 22 | over 2.4: cut off at 95 s | about 6.5 for the mean peer by then |
| 6, then two at a time; **at half the rates,** on a shared machine | 24 | 1.98 | 5.3, after 6 passes |

We had guessed that a pass would take 3 s. It takes 8: four for the fleet's claims to come, and four for the stragglers and the wait. So a short job now goes to 6, and then two at a time.
We had also guessed that junk would raise the alarm early, and so put the passes beside the download. Gossip now holds junk back, so on two of those seeds nobody saw a lie until the mismatch.

## Checks

5,024 drawn nights with liars under the checksum rule kept every promise before the last two changes, and 817 after them. The search of a checksum with credit covers any order of passes:
12,592 states with two pieces, 194,368 with rot as well, and 32,642 with signed claims, for one casting each.

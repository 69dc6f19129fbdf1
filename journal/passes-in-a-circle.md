# Passes in one circle, as advice only

2027-01-08. **Decision:** after a lie, each peer checks the peers before it in one seeded circle, on credit. The budget and the backstop keep each piece's own order.
[The design](../docs/design/scheduling.md#finding-a-forgery) has the rules. A *part* is n/k chunks, and L is the longest run of liars in the circle.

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

## The rules in detail

### The circle

The peers sit in one seeded circle. A peer's **part** is the n/k chunks that it reads first. In pass
j, each peer reads and signs the part of the peer that sits j seats before it. A forgery in some
peer's part is therefore found by the first honest peer after it in the circle, and the fleet needs as
many passes as the longest run L of faulty peers.

With 300 liars among 800 peers, L is 6 or less in six circles of ten, and 8 or less in nine of ten. If
passes followed each piece's own order, the longest run in a job of 40 GB would be about 11.

A bad job costs a peer about L + 3 parts, with L counted as at least 5 in that fleet, and one chunk
for each liar. Two of the three parts are for the first reading with f peers silent, and one is for a
pass that was not needed. A part is 1 − β shares, so that is 5 to 7 shares in
nine jobs of ten. `mete plan` forecasts the L that one job in ten exceeds.

### When a peer makes them

| The peer sees | It reads |
|---|---|
| A piece whose signers have all been exposed | That piece, if it is next in the piece's own order, as for a dead reader |
| A conviction, or a checksum that fails | Pass 1, and the part of the nearest peer before it that is not suspect |
| That, and so many exposed peers without a conviction that they must stand in runs | All passes up to the *usual run*, which 19 circles in 20 have. That is 5 for 300 of 800 |
| A mismatch, in a job that has run for less than 16 times `--patience` | One more than the usual run, if that is at least 2, and later two at a time. Waiting between them would be much of the job's time |
| A mismatch that has outlasted its last pass, in a longer job | Twice as many passes and one more, up to the usual run; then one more at a time |

The first three run beside the download. The others cover only the files that have failed.

A mismatch has outlasted a pass when all of these hold:

- The peer has read its own part of the pass, and has claims from all but f of the other readers,
  with an eighth of the honest ones to spare. So a few peers that hold a forgery, or are ahead of the
  fleet, make no further passes.
- For half a second and four round trips, nobody has been convicted, no more of those claims have
  come, and no piece has waited for its repair. The wait is twice as long while a piece is disputed.
  Claims and repairs can prolong it for one patience.
- The file has been hashed as it is now.

The backstop's level would pay for more readers beside the passes. So it first rises only when a peer
has stalled for about a quarter of the job's time so far, but for no more than six minutes.

### Why they are safe

Passes are [advice](../docs/design/scheduling.md). `verify`, `budget`, `poll` and the ledger do not know
the circle, so no argument for a promise depends on it.

- **Exact copies.** A file is published only when its checksum matches.
- **The bill.** Passes are reads on credit, which rises once and by a fixed amount. L + 3 parts is a
  forecast, and only the ceiling is enforced.
- **Finishing.** The backstop's level and gate go by each piece's own order, whatever has been read
  on credit. No peer waits there for a reader in the circle, so the two cannot wait for each other.
  The exhaustive search proposes reads on credit in every order, which includes that of any circle.

### Limits

- A scheduler that delays the honest peers after a forger makes the run longer. So do liars that
  choose their seats, since a job with checksums needs no fresh seed. The credit then runs out, and
  the backstop's level takes over, at up to the cost of the quorum rule. A wrong checksum costs that too.
- Where few may lie but many have crashed, a run can be longer than the credit allows, with the same
  result.

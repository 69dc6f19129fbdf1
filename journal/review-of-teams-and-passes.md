# A second reader's review of teams, passes, misled peers and paced claims

**Scope.** The core's changes since 3ef53098, read against their code by somebody who wrote none of it, and every existing test that changed with them.
The changes to `swarm`, `flow`, `seat` and `leave` were not read.

**Result.** Teams, passes and pacing are sound. The code for misled peers had three faults. None let a job with checksums report a wrong copy, but two could mislead a later job that has none.

## Faults, all in `verify/misled.go`

Each was shown by a test that failed, and its author has fixed it.

| Fault | When | At 3ef53098 |
|---|---|---|
| A follower panicked, because `distrustReads` exposed peer −1 | It had seen more members lie than were declared, and then stalled | A clean failure |
| A forgery replaced a true saved piece, and nothing recorded that the declaration seemed false. A later job could trust it | More peers lied than were declared, and the peer was killed before it failed | The same |
| Stale reads stayed on disk as the vault's word. `retract` goes over the peer's own reads, which `distrustReads` had just cleared | A misled peer failed, or was killed | Dropped on a failure |

The search runs every line of `distrustReads`, and missed all three. It has no follower and no later job.

## Teams

The risk was recounted in exact fractions, by a program that shares no code with mete. It takes the table from `TeamTable`, and counts the placings of the liars that first reach each threshold.

| Peers, liars, pieces | Team | Some team all liars | Some tail | Sum, of 1e-9 allowed |
|---|--:|--:|--:|--:|
| 800, 300, 62,500 | 25 | 3.75e-10 | 6.23e-10 | 9.98e-10 |
| 800, 399, 62,500 | 34 | 5.89e-10 | 3.85e-10 | 9.74e-10 |
| 800, 300, 5 | 23 | 4.62e-10 | 5.37e-10 | 9.98e-10 |
| 2,000, 750, 3,000,000 | 26 | 4.85e-10 | 5.14e-10 | 9.99e-10 |
| 10,000, 100, 62,500 | 7 | 1.15e-11 | 9.82e-10 | 9.94e-10 |

None of 1,511 fleets passed its risk, which ranged from 0 to 0.3. Of those, 863 had teams. Forty new simulated nights with teams and liars passed. The rest was checked by reading:

- **Peers cannot disagree.** The table and the orders depend only on what the job's ID covers, and both take the team's size from `QuorumTable`. Followers use the same two, so they add no risk.
- **A pack is one piece,** and the table counts all pieces. A tree with some hashes has no teams.
- **A job with teams always rests on its seed.** Teams need a quiet quorum of at most ℓ without them, which makes `RestsOnOrders` true.
- **Each job takes the risk once.** Jobs that share a seed share the shuffle, which does not raise the sum.
- **The ledger's new caches can only put a verdict off.** Every quorum is still counted in `shortfall`.

## Passes and pacing

- Passes read only through `budget`, and the formula for the credit has not changed. Liars can make a peer spend its credit, and no more than the ceiling allowed before.
- The backstop never consults the circle. It waits for passes once, for a bounded time.
- No true claim starves. The signers that are held back share a batch in turn, and the backstop's vouches need no claim at all.

## What the search and the planted bugs cover

| Change | Search | Planted bugs, all caught |
|---|---|---|
| Teams | 1 of 504 castings by default, 100,230 states. It leaves out castings in which the liars hold a quorum, so it says nothing of the risk | 6 |
| Passes | Only as reads on credit: 1 of 8 castings, 17,627 states. It runs no line of `advice`. Two of its three new fleets need `-castings` | 3 |
| Misled peers | Only that a complete copy is exact, and not that the peer finishes | None. This review adds 4 |
| Pacing and the ledger's caches | No line of `gossip` | None. This review adds 3 |

## A suspicion that was not borne out

A misled peer fails after 30 s in which the fleet answers but brings nothing. That is a timeout, and the backstop's level may now wait for minutes. Yet such a peer finished in all of 30 simulated nights
with an outage, a pause or a partition of two or three minutes. So did three in each of four slow jobs, with five of 24 peers dead. A still slower variant had not ended after 200 s of the machine's time, and shows nothing. A long job with liars was not tried. The peer would stop safely.

## Changed tests

| Test | Verdict |
|---|---|
| `exposed`, now `HoldsAQuorum` | As strict. The old one would have judged by a table and orders that the job no longer uses |
| The targets of `aim`, `collude` and `one-at-a-time` | Right. Under the checksum rule they now aim at the circle first, which is where a forgery lasts. Old seeds with that rule play other nights |
| `slurm_test.go` in efb799f5 | As strict. Three tests of `scancel` became a check that it never runs, and a check for a replaced copy became one that the lock is held. Two jobs that start together are no longer forced to overlap, as the `sbcast` that they met in has gone. A changed release is now injected after the peer has classified its error |
| `paid-once` after a power cut, a failed `HEAD`, or a new `stage` | Sound. None touches the set of saved chunks, so `never-reread` is as strict. Each excuses more than it must: all unsaved reads before a peer's second `saved`, all recent reads and not only that file's, and all unsaved reads of the last job |
| A seal's footer | It alone is exempt from `never-reread` too: under two chunks' length of the seal, from one kind of server, and never data |
| `FuzzEntries` | The old one was wrong. It did not know the entry that repeats a settled piece |
| `TestThreeNights` | The old one raced. Data reads are still held after the hundredth, and the limits and the bill are the same |
| [Three planted bugs](planted-bugs-that-survived.md) with new tests or messages | Sound. The bugs are the same, and the old tests stay |
| `TestAJobThatRestsOnETagsIsBoundToItsDatasetsName` | The old one required twins with equal ETags to share a job, which was the fault. Its other two checks stay |
| Three known bugs, and the stale cache in `flip_test.go` | Stricter, with the same seeds |
| The twin in `verify_test.go`, `TestSettledAgreesWithTheRule`, `quietClaims` | They follow the new rules, and no check is looser |
| `TestTheLimitLeavesRoomInProportionAndKeepsToThePromise` | **Looser:** a sixteenth of room for garbage, where it asked for an eighth. It is no fault test, it follows a [measured choice](million-files.md), and its limits on memory stay |
| `TestAPieceIsServedFromItsSlotUntilItChangesOrIsDoubted` | As strict. The forgery now keeps a slot of its own, and every check stays |

No existing scenario changed, up to 95735806.

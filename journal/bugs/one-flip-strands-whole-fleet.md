# One flipped bit stranded a fleet that had f peers down

**Showed.** Six sound peers waited for ever at 95 to 99%.

**Found by.** A model tester, on the core where peers may lie.

**Cause.** They took nothing from the convicted reader, so it stayed one debtor too many.

**Fix.** An exposed host fills gaps with provisional bytes, and its votes pay its debts at the gate.

**Cost.** A liar can cause one failed checksum that way.

**Test.** `TestNoSingleReadOutweighsTheFleet`.

**Later.** The outside check holds each of the reader's requests until the others report it, so [late reports](flip-convicts-honest-peer.md) halved that reader's pace. The check then saw 120 s without progress in 3 runs of 4.
That was no hang, but a real wait. With a longer limit every night that was played out ended, the longest after 133 s, and the others gained a piece only when the slow convict happened to read it.
They had credit left. But f absent members and one convict made f+1 suspects, and in a fleet of ten the margin of `tooManySuspects` rounds down to none, so they took themselves for cut off.

The margin is now at least one while a member is convicted. The check's nights then took 10 s at most, in 24 of 24, and it holds unchanged. The credit bounds the cost, as before.
In 30 simulated nights with a slow convict, three fell from about two or three minutes to 19 s, and none of the others changed by more than 5 s. `TestASmallFleetDoesNotWaitForASlowConvict` plays those three.

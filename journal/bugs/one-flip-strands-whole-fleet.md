# One flipped bit stranded a fleet that had f peers down

**Showed.** Six sound peers waited for ever at 95 to 99%.

**Found by.** A model tester, on the core where peers may lie.

**Cause.** They took nothing from the convicted reader, so it stayed one debtor too many.

**Fix.** An exposed host fills gaps with provisional bytes, and its votes pay its debts at the gate.

**Cost.** A liar can cause one failed checksum that way.

**Test.** `TestNoSingleReadOutweighsTheFleet`.

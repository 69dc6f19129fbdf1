# Each roster gave a cut-off peer a new part to read

**Showed.** It read 295 chunks under a ceiling of 169.

**Found by.** A model tester, on nodes that come and go.

**Cause.** Rank 0 of the gate is always open, and each roster draws new orders.

**Fix.** A peer that has spent its credit, and has read under other orders, waits until it reaches its fleet.

**Cost.** The time has not been measured.

**Test.** `TestNewOrdersGiveAPeerThatIsCutOffNoNewPart`. The case that showed the bug now passes.

# Under `--regional-copy`, regions wait a patience for the seal's table

**Showed.** With 20 agents in three regions and no fault, the last node switched 11 to 16 s after the first, and the fleet read up to 4.4 copies of a change in place of 3.

**Found by.** A model tester.

**Cause.** A region that reads its own copy asks nothing of other regions. But each page of the seal's table had one reader in the whole fleet, so the other regions got it only by stalling.

**Fix.** Each such region reads the pages too. In the simulator a later night of 21 agents took 5 s in place of 12, and a first night 8 s in place of 19.

**Test.** `TestRegionalCopiesOfALaterNightNeedNoPatience` in internal/sim.

# The direct rule bought its own reads again

**Showed.** A stronger declaration cost 1,000 of 1,000 chunks.

**Found by.** A model tester, on the core.

**Cause.** A direct job took nothing from a weaker declaration.

**Fix.** Every rule keeps what this peer itself read.

**Cost.** The time has not been measured.

**Test.** `TestOwnReadsOutlastAStrongerDeclaration`. The case that showed the bug now passes.

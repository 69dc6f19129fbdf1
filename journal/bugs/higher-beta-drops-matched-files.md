# A higher --beta dropped files that had matched their hash

**Showed.** Peers read about 2,500 saved chunks again.

**Found by.** A model tester, on the core.

**Cause.** A hashed file of an untrusted job was kept only if that job had finished.

**Fix.** A whole file is held to its hash at once, and part of one is taken as provisional.

**Cost.** The time has not been measured.

**Test.** `TestAFileThatMatchedItsChecksumOutlastsAStrongerDeclaration`. The case that showed the bug now passes.

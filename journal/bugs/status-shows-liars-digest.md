# Status showed the liars' digest

**Showed.** Liars that said done first made an honest peer appear to differ.

**Found by.** A model tester, on the operator's tools.

**Cause.** The majority of those that were done decided, however few.

**Fix.** Among liars it takes more members than may lie.

**Cost.** The digest is shown later.

**Test.** `TestLiarsThatAreDoneFirstNameNoDigest`.

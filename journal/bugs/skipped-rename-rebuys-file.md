# A node that missed a renaming release bought the whole file after its next edit

**Showed.** An insertion of 1,000 bytes cost all 801 chunks.

**Found by.** A model tester.

**Cause.** A node found its release in the seal's history by the table alone, and a rename leaves the table as it was.

**Fix.** Each change also names the listing that it leads from, and a job records that of its own seal. Seals and jobs of earlier releases still go by the table.

**Test.** `TestAnInsertionCostsLittleWhicheverReleasesCameBetween`.

# A dataset bought a file that the agent's other dataset had

**Showed.** The second dataset read all 600 chunks of a shared file, because the two had different piece sizes.

**Found by.** A model tester.

**Cause.** Another dataset's file was found only by its version or checksum, and a release's versions depend on the piece size.

**Fix.** Where two versions cannot be compared, files of the same size are hashed, up to four for each file that is lacking, and those with the same base name first.

**Test.** `TestDatasetsLendEachOtherFilesThatAreCutDifferently`.

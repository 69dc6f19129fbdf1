# Nodes sent each other small files that were only renamed

**Showed.** With 60 kB of new data beside 4 MB of renamed files, peers sent one node 2.1 MB.

**Found by.** A model tester.

**Cause.** The delta of a pack had as its base only the last version's files of the same names.

**Fix.** A file of a pack is also found under the name that had its size and version. Both ends work that out from their own records.

**Test.** `TestSmallFilesThatWereOnlyRenamedAreNotSentAgain`.

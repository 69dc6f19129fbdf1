# On a disk that ignores case, the second run said done with a file missing

**Showed.** With two names that differ only in case, the first run failed. The second said `done` on exFAT with one file of the two, which
`verify` passed, and on NTFS read the vault without end.

**Found by.** An outside test of 0790001.

**Cause.** A clash was known by a file that exists and was not made in this run. A restart looked both names up, found both, and took both
for its own.

**Fix.** Names that differ only in case, folders included, are tried on the disk before any read. For any other kind of clash, each start
and each publishing compares how many of the dataset's names can be looked up with how many are listed. `verify` calls a file missing that
its folder does not list.

**Cost.** One more look for each file that is not on the stage.

**Test.** `TestNamesThatDifferInCaseAreRefusedBeforeAnyRead` and `TestNoRunPublishesTwoNamesAsOne` fail without the two checks.

**Tried.** Counting a file as staged only if its very name is listed. A disk that lists names in its own spelling would then lose what was
saved: `TestADiskThatRespellsNamesKeepsWhatWasSaved`.

# A list of checksums in the vault is outside the count of reads

**Showed.** With `--checksums` naming a list of 30 chunks in the vault, three runs under `--max-reads 31` each read the whole list, and `done` reported none of it. A repository's pointer and its list of releases were outside the count too.

**Found by.** A model tester, from what the manual admitted at e4c7020e.

**Cause.** These files are read whole, before a job and its count exist, and nothing kept them between runs.

**Fix.** A look puts each new download down to the job that it finds, and keeps it in the state folder with its version. A restart asks only for another version. A list that is larger than the cap is refused before it is read. To read the same bytes again is a check, which only an unfinished job counts.

**Test.** `TestAListOfChecksumsInTheVaultIsCounted` and `TestTheBillOfARepositoryIsThatOfThePlan` in internal/fleettest/nightly.

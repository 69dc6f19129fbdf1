# A seal made without the vault started the count of reads again

**Showed.** Under `--max-reads 100`, three runs on one version were billed 288 chunks.

**Found by.** A model tester, on the check of the promises.

**Cause.** Such a seal makes up its versions from piece hashes. They differ from the vault's, and with the piece size, which passed for new data.

**Fix.** Where versions cannot be compared, equal names and sizes continue an unfinished billing period.

**Cost.** A new release of the same sizes inherits the count, if it comes in mid-sync along with such a change of seal.

**Test.** `TestTheCountOfReadsOutlastsVersionsThatCannotBeCompared`.

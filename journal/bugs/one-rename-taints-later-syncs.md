# One rename made a sync with no checksums buy every later release again

**Showed.** After a rename of 20 kB and three more releases, a sync with no list bought up to 459 chunks.

**Found by.** A model tester, on saved bytes.

**Cause.** The mark for bytes that only a hash had led to covered the whole job. The renamed file set it again in each job, and so did every file that it had covered.

**Fix.** The mark is a set of 1,024 bits, and each name has one. It takes at most 32 messages to a neighbour, and cannot spread, since a name keeps its bit. Each renamed file still casts doubt on one in 1,024 of the others.

**Test.** `TestARenameCastsNoDoubtOnOtherFiles` and `TestARecordOfGuessesThatNamesNoFileCoversAll`.

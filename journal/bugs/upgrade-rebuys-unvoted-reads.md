# After an upgrade from dea0d410 in mid-sync, a member read again what it had read

**Showed.** With liars declared, a member read again about half of the chunks that it had saved.

**Found by.** A model tester.

**Cause.** Releases before a45b5564 did not note which member made a read, so those reads cast no vote.

**Fix.** Such a read belongs to the first member that runs on its disk, which then records it under its own name.

**Test.** `TestAReadThatNamesNobodyBelongsToTheFirstMemberOnItsDisk`.

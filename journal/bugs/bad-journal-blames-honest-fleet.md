# After a flipped read and a damaged journal, a peer said that too many lie

**Showed.** Under a SHA-256, a peer saved a flipped read and was stopped, and its journal was cut. Its next run failed with "a quorum vouched for wrong bytes". Nobody lied.

**Found by.** A model tester, on the store.

**Cause.** The store restores such a piece without the record that it was an own read, and marks it as bare. [That mark](damaged-journal-confirms-read.md) counted only in files with no hash. Elsewhere the piece passed for confirmed, and the true root contradicted it.

**Fix.** The mark counts wherever peers sign and may lie, which removes that special case.

**Cost.** If such a file fails its hash, its second try may read the bare pieces too.

**Test.** `TestADamagedJournalMakesNoFlipPassForAQuorumsWord`.

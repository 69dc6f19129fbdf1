# In a sealed archive that grew, reads added up from night to night

**Showed.** Each night added a file and a new seal. `done` said 101 reads, then 202, and on the third night all peers waited
at `--max-reads 250`.

**Found by.** A tester of the vault's clients, attacking the fix of late-seal-resets-ceiling. 0790001 did not have it.

**Cause.** Last night's job passed for the same night under another seal, since all its files were still there.

**Fix.** The two jobs must list the same files, and a finished job that had a seal passes no count on.

**Cost.** None.

**Test.** `TestANewSealStartsANewCountOfReadsUnlessItIsOnlyLate`. Three of its cases failed before the fix.

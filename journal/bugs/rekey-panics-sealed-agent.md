# An agent that could not load its files panicked at its next check of the seal

**Showed.** Behind nginx, with a seal, a new roster arrived before its key. The agent said `postponed`, and then died at its next check of the seal.

**Found by.** A tester of operations. 0790001 did not have it.

**Cause.** It had let go of its roster, whose size paces the checks, and not of the checks.

**Fix.** They end with the roster, as watching does, and begin again with the next look.

**Cost.** None.

**Test.** `TestAnAgentThatCannotLoadItsFilesOutlivesACheckOfItsSeal` fails without the fix.

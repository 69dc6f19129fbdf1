# Under `--seal`, an idle agent did not learn that a file had been closed at the vault

**Showed.** A file that was closed at a path or at `mete vault` stayed open in `current` until the agent's next sync or restart.

**Found by.** A model, from reading the code.

**Cause.** The modes were asked for again only after an incomplete answer. An idle check under a seal lists nothing.

**Fix.** The version in use is asked about as a routine. An answer that is the same as the last touches no file.

**Cost.** Each agent lists such a vault every three minutes at most. It waits 200 times as long as the last answer took, which bounds the vault's work whatever the tree's size. Other servers are still asked nothing.

**Test.** `TestAnIdleAgentClosesAFileThatIsClosedAfterSealing`.

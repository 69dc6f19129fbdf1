# Under `--seal`, a refused password closed every file of a sound copy

**Showed.** After a restart during a change of password, all files went from 644 to 600, and an agent never opened them again.

**Found by.** A model tester.

**Cause.** Every denial counted as a closed file, and as a final answer. A later answer could not have opened a file either, since the agent had not kept the seal's modes.

**Fix.** A refusal of the credentials, or of the way to a path's top, is no answer. A denied file is still closed, but the agent asks again, and keeps the job's list of files until it has a full answer.

**Test.** `TestAFaultOfTheVaultChangesNoModeUnderASeal`.

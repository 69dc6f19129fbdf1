# Restores that left out the hidden state

**Showed.** An older output, restored beside a newer record, was repaired but kept a file that the vault had dropped, with no
word. An agent that had lost a version's state failed for good, and advised `--force`, which it lacks.

**Found by.** An outside test of 0790001, as two leads. A tester of operations made both happen.

**Cause.** A repair leaves whatever the job does not name, as it may be the user's. The agent resumed a folder that no
receipt vouched for.

**Fix.** `get` warns of files in a finished output that are no part of the dataset, and names them. It cannot tell a dropped
file from an index, so it leaves them. The agent leaves the folder alone, and syncs into a new one.

**Cost.** The warning also names a user's own files. The agent fetches the data again, and sets the old folder aside when it
prunes it.

**Test.** `TestFilesThatARestoredOutputHasTooManyAreNamed` and `TestAnAgentThatHasLostItsStateSyncsIntoANewFolder`. Both fail
on 0790001.

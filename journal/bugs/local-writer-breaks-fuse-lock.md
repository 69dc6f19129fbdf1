# A command on a file server made one on sshfs delete the pointer

**Showed.** The remote command stalled at its rename while a reader had the pointer open, and the pointer was then gone.

**Found by.** A model tester.

**Cause.** The local command took the lock for an ordinary claim, and deleted the holder's staged file. libfuse deletes the open target of a rename that fails.

**Fix.** A lock is an empty file, and every writer waits for it. A writer that finds a claim gone starts again, since it may have been a lock. So a command that is killed with the lock now holds up local commands too, until the file that they name is deleted.

**Test.** `TestAFoldersSwapLosesNoWrite`, with writers of both kinds.

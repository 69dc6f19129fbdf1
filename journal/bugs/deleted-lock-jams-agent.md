# An agent whose lock had been deleted never started

**Showed.** After `rm DIR/.versions.mete/lock` every start ended with "is not a folder that mete made as this user".

**Found by.** A tester of the agent.

**Cause.** A state folder is known by its names. That one has no job, so only the lock marked it.

**Fix.** The notes, the tab, the seal's parts and the hook's lock mark it too. It must still be this user's.

**Cost.** None.

**Test.** `TestAnAgentStartsThoughItsLockWasDeleted`, which fails without the fix.

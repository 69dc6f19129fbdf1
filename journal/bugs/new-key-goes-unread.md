# An agent never took up a new key unless the roster changed too

**Showed.** A host had been given another member's key. With the right one in its place the agent went on under the old, and a fleet of three waited for good.

**Found by.** A tester of the agent.

**Cause.** The key was read once in `--every`, but never compared with the last.

**Fix.** A new key brings on a look, and starts the job again, as a new roster does.

**Cost.** None.

**Test.** `TestANewKeyIsTakenUpThoughTheRosterIsTheSame`, which fails without the fix.

# The copy of a local file was setuid to the agent's user

**Found by** a model tester.

**How it showed.** Another user's file of mode 4755 arrived in the next version with that mode and the agent as its owner.

**Cause.** `SetAccess` set the whole mode though it could not give the file away.

**Fix.** `SetAccess` gives setuid and setgid to no file, whoever calls it. See [the design](../access-as-a-side-effect.md).

**Test.** `TestNoFileIsMadeSetuidOrSetgid`.

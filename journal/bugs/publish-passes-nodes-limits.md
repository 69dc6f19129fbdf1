# `publish` pointed the fleet at a release that every node refuses

**Showed.** Pieces of 16 MB were published, and publishing again with smaller ones changed nothing.

**Found by.** A model tester.

**Cause.** Only nodes knew the limits, and a listed release kept its seal whatever the flags.

**Fix.** Both use the limits in `dataset`, and the publisher applies them before it reads a file. Flags that give a listed release other pieces make a new seal. See [one client for readers and writers](../one-client.md).

**Test.** `TestAReleaseIsHeldToTheLimitsOfNodes`.

# A version was pruned under a hook that could not be killed

**Showed.** The next agent waited a minute for a killed agent's hook, and then took its version for unused.

**Found by.** A model reviewer, in [a second look at earlier fixes](../mends-rechecked.md).

**Cause.** Only the agent that started a hook knew where it ran.

**Fix.** The version is noted beside the hook's lock, and is spared while that is held.

**Cost.** One more copy, for as long as such a hook lives.

**Test.** `TestTheVersionOfAnEarlierAgentsHookIsNotPruned`.

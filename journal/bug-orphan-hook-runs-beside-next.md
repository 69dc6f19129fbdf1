# A killed agent's hook ran on beside the next agent's

**Showed.** After `kill -9` the hook lived on, where no cgroup was cleaned up. The restarted agent ran it for the next release, and the old one ended last, and put the old release into service.

**Found by.** A tester of the agent.

**Cause.** Only the agent ended its hook, and only its memory said that one was running.

**Fix.** A second shell guards each run. It holds a lock and reads a pipe from the agent. If the pipe closes first, at a kill or a stop, it ends the hook's process group: SIGTERM, and SIGKILL five seconds later. The next hook waits for the lock.
A lock that the hook inherits would be held for good by a server that it starts, and a parent-death signal reaches only the hook's shell, and only on Linux.

**Cost.** One idle shell while a hook runs. After a kill the next hook may wait five seconds.

**Tried.** At first a stop did not go through the guard. The hook's shell ended at once, and a child that was still winding down deleted the next hook's index (stopped-hook-outlives-agent, found by the same tester).

**Left.** The hook lives on if the guard is killed too, or if it has left its process group.
`timeout` does that, unless it has `--foreground`. Only a cgroup holds all of a command's children, and an agent need not have one of its own. `TestAStepOfAHookUnderTimeoutEndsBeforeTheNextHookBegins` is expected to fail.

**Test.** `TestTheHookOfAKilledAgentEndsBeforeTheNextBegins` and `TestTheHookOfAStoppedAgentEndsBeforeTheNextBegins`, which fail without the fix. `TestAJobThatAHookLeavesRunningHoldsNothingUpAndOutlivesTheAgent` shows what must not change.

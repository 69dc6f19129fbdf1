# A killed agent's hook ran on beside the next agent's

**Showed.** After `kill -9` the hook lived on, where no cgroup was cleaned up. The restarted agent ran it for the next release, and the old one ended last, and put the old release into service.

**Found by.** A tester of the agent.

**Cause.** Only the agent ended its hook, and only its memory said that one was running.

**Fix.** The program itself, under the name `mete-hook-guard`, is the parent of each run. It holds a lock and reads a pipe from the agent. If the pipe closes first, at a kill or a stop, it ends the hook and all its descendants: SIGTERM, and SIGKILL five seconds later. The next hook waits for the lock.
On Linux it is a subreaper, so a step that calls `setsid` or whose parent ends stays its descendant. It exits, and frees the lock, only when it has no child left.
A lock that the hook inherits would be held for good by a server that it starts, and a parent-death signal reaches only the hook's shell, and only on Linux.

**Cost.** One idle process while a hook runs. After a kill the next hook may wait five seconds.

**Tried.** At first a stop did not go through the guard. The hook's shell ended at once, and a child that was still winding down deleted the next hook's index (stopped-hook-outlives-agent, found by the same tester).
On paper, a session for each hook. It would take the operator's terminal from the hook, and finding its members means reading about every process on the machine.

The first guard was a shell script beside the hook, which walked `/proc` for process groups. It missed a step with a session of its own, and any whose parent had ended.

**Left.** The hook lives on if the guard is killed too. Elsewhere than on Linux only the hook's process group is ended. A server that a hook has started is ended with it if the agent stops before the hook returns.

**Test.** `TestTheHookOfAKilledAgentEndsBeforeTheNextBegins`, `TestTheHookOfAStoppedAgentEndsBeforeTheNextBegins` and `TestAStepOfAHookUnderTimeoutEndsBeforeTheNextHookBegins`, `TestAStepOfAHookInASessionOfItsOwnEndsBeforeTheNextHookBegins` and `TestAGuardEndsAStepThatHasDetachedItself`, which fail without the fix. `TestAJobThatAHookLeavesRunningHoldsNothingUpAndOutlivesTheAgent` shows what must not change.

# A killed agent's hook ran on beside the next agent's

**Showed.** After `kill -9` the hook lived on, where no cgroup was cleaned up. The restarted agent ran it for the next release, and the old one ended last, and put the old release into service.

**Found by.** A tester of the agent.

**Cause.** Only the agent ended its hook, and only its memory said that one was running.

**Fix.** The program itself, under the name `mete-hook-guard`, is the parent of each run. It holds a lock and reads a pipe from the agent. If the pipe closes first, at a kill or a stop, it ends the hook and all its descendants: SIGTERM, and SIGKILL five seconds later. The next hook waits for the lock.
On Linux it is a subreaper, so a step that calls `setsid` or whose parent ends stays its descendant. It exits, and frees the lock, only when it has no child left.
A parent-death signal would reach only the hook's shell, and only on Linux.

The guard may be killed too, so the hook inherits the lock, as descriptor 19. That was first rejected, as a server that the hook starts would hold it for good. But an explicit unlock frees it for all who share it, and the guard does that when the hook returns.
On Linux, an agent that finds the lock held and no guard ends the holders and their descendants in the same two steps. Elsewhere, or if they are another user's, the next hook waits for them.

**Cost.** One idle process while a hook runs. After a kill the next hook may wait five seconds.

**Tried.** At first a stop did not go through the guard. The hook's shell ended at once, and a child that was still winding down deleted the next hook's index (stopped-hook-outlives-agent, found by the same tester).
On paper, a session for each hook. It would take the operator's terminal from the hook, and finding its members means reading about every process on the machine.

The first guard was a shell script beside the hook, which walked `/proc` for process groups. It missed a step with a session of its own, and any whose parent had ended.

**Left.** A step that both closes all its descriptors and leaves its parent has made itself a daemon. Only a living guard on Linux can end that. A server that a hook has started is ended with it if the agent stops before the hook returns.

**Test.** `TestTheHookOfAKilledAgentEndsBeforeTheNextBegins`, `TestTheHookOfAStoppedAgentEndsBeforeTheNextBegins` and `TestAStepOfAHookUnderTimeoutEndsBeforeTheNextHookBegins`, `TestAStepOfAHookInASessionOfItsOwnEndsBeforeTheNextHookBegins` and `TestAGuardEndsAStepThatHasDetachedItself`, which fail without the fix. `TestAJobThatAHookLeavesRunningHoldsNothingUpAndOutlivesTheAgent` shows what must not change.
`TestAHookWhoseGuardIsKilledEndsBeforeItsRunDoes` and `TestAHookWhoseGuardAndAgentAreKilledEndsBeforeTheNextBegins` failed before the hook inherited the lock.

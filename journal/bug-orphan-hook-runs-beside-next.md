# A killed agent's hook ran on beside the next agent's

**Showed.** After `kill -9` the hook lived on, where no cgroup was cleaned up. The restarted agent ran it for the next release, and the old one ended last, and put the old release into service.

**Found by.** A tester of the agent.

**Cause.** Only the agent ended its hook, and only its memory said that one was running.

**Fix.** A second shell guards each run. It holds a lock and reads a pipe from the agent. If the pipe closes first, at a kill or a stop, it ends the hook's process group: SIGTERM, and SIGKILL five seconds later. The next hook waits for the lock.
`timeout` makes a group of its own, so the guard also walks the hook's descendants in `/proc`, before each signal, and ends their groups too.
A lock that the hook inherits would be held for good by a server that it starts, and a parent-death signal reaches only the hook's shell, and only on Linux.

**Cost.** One idle shell while a hook runs. After a kill the next hook may wait five seconds.

**Tried.** At first a stop did not go through the guard. The hook's shell ended at once, and a child that was still winding down deleted the next hook's index (stopped-hook-outlives-agent, found by the same tester).
On paper, a session for each hook. It would take the operator's terminal from the hook, and finding its members means reading about every process on the machine.

**Left.** The hook lives on if the guard is killed too. A step lives on if it has a session of its own, which is also how a server detaches itself on purpose; or a group of its own, if any process between it and the hook has ended, or the kernel lists no children.
Only a cgroup holds all of a command's children, and an agent need not have one of its own. `TestAStepOfAHookInASessionOfItsOwnEndsBeforeTheNextHookBegins` is expected to fail.

**Test.** `TestTheHookOfAKilledAgentEndsBeforeTheNextBegins`, `TestTheHookOfAStoppedAgentEndsBeforeTheNextBegins` and `TestAStepOfAHookUnderTimeoutEndsBeforeTheNextHookBegins`, which fail without the fix. `TestAJobThatAHookLeavesRunningHoldsNothingUpAndOutlivesTheAgent` shows what must not change.

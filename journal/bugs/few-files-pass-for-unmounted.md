# An agent that had run out of file descriptors said that its disk was away

**Found by** the check of the promises, in its fleets 514244139 and 516260047.

**How it showed.** An agent with no copy yet ran out of descriptors for a few seconds. Afterwards it said that its folder was away, as if unmounted.
In the second fleet it was still not done three minutes later. Release dea0d410 once said the same, but went on.

**Cause.** The check of the agent's lock needs a descriptor. When it failed, the agent gave up the lock and failed to take it again. It then forgot which folder it had locked,
so no folder could be that one. With no `current` link, that passed for an unmounted disk, and the wait for the disk never tried the lock again.

**Fix.** A failure to take the lock forgets nothing, whatever its cause, so the next attempt tries again. A check that fails for want of descriptors or memory gives up nothing.

**Tests.** `TestAnAgentThatRanOutOfDescriptorsGoesOn` and `TestAnAgentThatCouldNotTakeItsLockBackTriesAgain`.

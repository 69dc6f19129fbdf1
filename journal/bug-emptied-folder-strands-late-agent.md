# Idle agents missed that an excluded object had left its folder empty

**Found by** a model tester, on the sources. Release dea0d410 does not have it.

**How it showed.** A bucket had the key `logs/`, and one excluded object below it, which was then deleted. An agent that started afterwards never finished.

**Cause.** An empty folder is copied, and one that has only excluded files is not. So the job had changed, but no page's sum had.

**Fix.** A page's sum now shows whether an excluded object comes straight after its folder's key. Web servers and paths had such a rule already.

**Cost.** If such an object comes or goes in a folder that has selected files too, agents list the tree again for nothing.

**Test.** `TestAnAgentSeesAnExcludedObjectLeaveItsFolderEmpty` in internal/fleettest.

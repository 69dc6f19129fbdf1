# Idle agents missed that an excluded object had left its folder empty

**Found by** a model tester, on the sources. Release dea0d410 does not have it.

**How it showed.** A bucket had the key `logs/`, and one excluded object below it, which was then deleted. An agent that started afterwards never finished.

**Cause.** An empty folder is copied, and one that has only excluded files is not. So the job had changed, but no page's sum had.

**Fix.** Under a selection, a page's sum now shows whether any object follows its folder's key. Web servers and paths had such a rule already.
The first fix counted only excluded objects. A model tester found that scratch files which came and went then kept a sync from starting
(excluded-scratch-files-block-sync; `TestAnExcludedKeyChangesAPageOnlyIfItsFolderIsOtherwiseEmpty` in internal/source/objects).

**Still open,** and brought by this fix: scratch-folders-block-sync. If some selected folder turns empty or non-empty during every listing, each listing is of another job.
A model tester saw 16 listings in 30 s and no copy, on mocks of all three stores. It has the same root as [excluded-file-splits-gets](excluded-file-splits-gets.md), and no mend was tried.
`TestExcludedObjectsMayComeAndGoInAnOtherwiseEmptyFolder` is expected to fail.

**Test.** `TestAnAgentSeesAnExcludedObjectLeaveItsFolderEmpty` in internal/fleettest.

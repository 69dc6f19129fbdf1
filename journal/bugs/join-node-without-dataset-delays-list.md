# A node of --join that syncs another dataset delays each release

**Showed.** With a list of 4.5 MB, the first job began after 10 to 20 s.

**Found by.** A model tester, at a497ffdd.

**Cause.** Such a node refused calls about sections, so it was no meeting point.

**Fix.** It keeps queues for any dataset of its fleet, and offers none of its own sections to those callers; see [the decision](../sections-wait.md).

**Test.** `TestTheNodeToJoinNeedNotHaveTheDataset` in internal/sections.

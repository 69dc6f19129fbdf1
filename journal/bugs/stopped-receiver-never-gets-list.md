# A node that is stopped while a peer sends it the list keeps none of it

**Showed.** Twelve runs of 5 s never got a list that takes 11 s.

**Found by.** A model tester, at a497ffdd.

**Cause.** What had come was deleted when the search ended.

**Fix.** It is kept, and the next search asks from that byte. The hash still judges the whole; see [the decision](../sections-wait.md).

**Test.** `TestATransferResumes` in internal/sections.

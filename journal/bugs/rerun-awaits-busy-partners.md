# A rerun waited for partners that had gone on to another job

**Found by** a model tester, on nodes that come and go.

**How it showed.** One member ran `get A && get B` again. It stayed in A for the others, and they stayed in B for it.

**Cause.** A partner that hung up counted as alive in this job, for ever.

**Fix.** A call that ends unanswered counts as a refusal, and the wait names the other job. A partner that never finished is still awaited without end. [beyond-one-job.md](../beyond-one-job.md) has the rule.

**Test.** `TestARerunLeavesPartnersThatHaveGoneOnToAnotherJob`, in internal/fleettest.

# A late seal split a fleet with no roster

**Found by** a model tester, on nodes that come and go.

**How it showed.** The last node moved to the sealed job. The eleven finished ones never heard of it, and left.

**Cause.** A node that moved forgot every address but those of `--join`.

**Fix.** It calls those it has met, which prompts them to look for the seal. They stay for it meanwhile, and keep it as a partner in the new job. [beyond-one-job.md](../beyond-one-job.md) has the rule.

**Test.** The `seats/late seal` rows of `TestNobodyIsLeftBehind`, in internal/fleettest.

# A follower that had left failed `status --wait`

**Found by** a model tester, on the operator's tools.

**How it showed.** Once its port served another dataset, it counted as silent.

**Cause.** Only a refused connection meant that a follower had left.

**Fix.** A node answers a call for a dataset that it lacks with the TLS alert "unrecognized name", which
counts as a refusal.

**Test.** `TestAFollowerWhosePortServesAnotherDatasetHasLeft`.

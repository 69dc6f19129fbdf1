# The eleventh `status --wait` failed on a finished fleet

**Found by** a model tester, on the operator's tools.

**How it showed.** With liars declared and a follower's settings, it exited with 3.

**Cause.** The fix of followers-wait-skips-vault-check allowed such callers one check in ten minutes after the
first ten, which is longer than a usual wait.

**Fix.** They get one a minute, or at each `--every`. The cost: a liar with the secret can cause that many
listings.

**Test.** `TestWaitCanBeRepeated`.

# Slow DNS hung `stage` on hosts with a management network

**Found by** a model tester, on `mete stage`.

**How it showed.** Hosts called only the addresses that ssh had used, which they could not reach.

**Cause.** The fix of alias-like-hostname-hangs-stage gave up a name after two seconds.

**Fix.** Both addresses are then called, and the first to answer is taken.

**Test.** `TestANameThatIsSlowToResolveIsStillCalled`.

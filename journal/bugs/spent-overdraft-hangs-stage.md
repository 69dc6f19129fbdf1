# A spent overdraft hung `stage`

**Found by** a model tester, on `mete stage`.

**How it showed.** With too many hosts failed, it never exited.

**Cause.** Any `--overdraft` turned off the rule that ends such a run.

**Fix.** That special case is gone, since peers say when they are stranded.

**Test.** `TestStageAmongLiarsEndsOnceTheRestAreStranded`.

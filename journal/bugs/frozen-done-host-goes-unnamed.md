# A host that froze after `done` was never named

**Found by** a model tester, on `mete stage`.

**How it showed.** The log was empty while the command waited for it.

**Cause.** Finished hosts were left out of the warning, and the wait for holds had no tick.

**Fix.** Every silent host is named while anything waits.

**Test.** `TestAHostThatFreezesAfterDoneIsNamed`.

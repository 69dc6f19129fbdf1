# `status --wait` refused a finished fleet of `get`s

**Found by** a model tester, on the operator's tools.

**How it showed.** It exited with 1, though the manual had shown this use.

**Cause.** The rule that an agent must check the vault was applied where there is none.

**Fix.** A fleet in which every node says that it is a `get` needs no check.

**Test.** `TestStatusWaitsForGetsThatLinger`, which is restored in place of the test of the refusal.

# A release that mended only a link passed for the rejected one

**Found by** a model tester. It came with the fix of [deleted-version-undoes-rollback](deleted-version-undoes-rollback.md).

**Cause.** With the rejected version's records gone, only its digest was compared, and that covers no links or modes.

**Fix.** The history has a sum of those too. It costs a pass over the list of files at each switch.

**Test.** `TestAReleaseThatMendsNoBytesOfADeletedVersionEndsTheRollback`.

# After a rollback, a user who was shut out by `chgrp` or `setfacl` could read the next release

**Found by** a model tester, on the fix of [rollback-opens-next-release](rollback-opens-next-release.md).

**Cause.** That fix compared only the modes of the two versions.

**Fix.** `Access.Intersect` gives each user and group only what both allow. It replaces three masks of mode bits.
To take the access that was changed last was rejected, since a hook moves a folder's change time too.

**Cost.** If the two versions have different groups, neither gets more than others do, until the operator opens the new one.

**Tests.** `TestAGroupThatWasShutOutBeforeARollbackStaysOut`, and `TestAnIntersectionAllowsNothingThatEitherSideForbids` on random lists.

# A release that mended only a mode passed for the rejected one

**Found by** a model tester, on the fixes for modes, at 70d0f483. Release dea0d410 has it too.

**How it showed.** An agent had `--files-from-checksums`. A release lacked a program's x bit, the operator rolled back, and the next
release added the bit. `current` stayed at the old version. With a listing, once the rejected version was deleted, so it did for a
folder's new mode and for a new empty folder.

**Cause.** The rejected release was described from its job's record, which lacks the modes that are no part of the job. Folders were skipped.

**Fix.** It is [described when it is chosen](../rules-for-modes-and-rollbacks.md), with those modes of files and with the listed folders.
With no listing, a folder's mode is still no new release; that entry says why.

**Tests.** `TestAReleaseThatMendsOnlyAListedFilesModeEndsTheRollback` and `TestAReleaseThatMendsNoBytesOfADeletedVersionEndsTheRollback`.

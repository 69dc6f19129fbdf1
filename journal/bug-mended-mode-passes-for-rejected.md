# A release that mends only a mode can pass for the rejected one

**Open.** Found by a model tester, on the fixes for modes, at 70d0f483. Release dea0d410 has it too.

**How it shows.** An agent has `--files-from-checksums`. A release lacks a program's x bit, the operator rolls back, and the next
release adds the bit. `current` stays at the old version. With a listing it moves.

The tester also saw this once with a release that closes a folder. With a listing, after the rejected version and its state were
deleted, it showed once each for a folder's new mode and for a new empty folder. Those cases have no test.

**Cause,** by the code. `repeatsRejected`, `sameRelease` and `shapeOf` in internal/agent do not see `Policy.Modes`, and `shapeOf` skips folders.

**A possible fix,** not tried. A version whose policy has other modes than the rejected one's is a new release.

**Test.** `TestAReleaseThatMendsOnlyAListedFilesModeEndsTheRollback` in internal/fleettest, marked as known.

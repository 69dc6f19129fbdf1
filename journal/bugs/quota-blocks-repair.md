# Under a quota, a rotten file was not mended in place

**Showed.** Where a quota left no room for a second copy of a rotten file, every run failed, and the rot stayed. On a full disk it is mended where it is.

**Found by.** A tester of operations, who injected the error. It was not seen on a real quota.

**Cause.** That one place knew only the error of a full disk.

**Fix.** It takes a spent quota for the same, as all others do.

**Cost.** As on a full disk, the file is away while it is mended.

**Test.** `TestARottenFileIsMendedInPlaceIfAQuotaLeavesNoRoomForACopy`, which fails without the fix.

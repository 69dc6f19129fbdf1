# An agent that had been rolled back bought its copy again when `mete vault` was upgraded

**Showed.** It bought 659 chunks of 659.

**Found by.** A model tester, on upgrades.

**Cause.** A former ETag stopped counting once any other version of the file had been listed after it, such as the withdrawn release's.

**Fix.** Only a version that lengthens the former ETag ends its standing. `Judge.Stale` no longer takes the lengthening for a new version either.

**Test.** `TestAFormerVersionIsEndedOnlyByOneThatLengthensIt`.

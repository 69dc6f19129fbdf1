# A program that could not start filled /tmp

**Found by** a model tester, on `mete stage`.

**How it showed.** Each launch left 46 MB behind.

**Cause.** Only the peer removed the program.

**Fix.** The script tries the program first, and removes it if that fails. The host is then given up.

**Test.** `TestStageGivesUpAHostWhereItCannotStart`.

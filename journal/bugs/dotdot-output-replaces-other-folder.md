# `--out ../ref` replaced another folder

**Showed.** From a folder that was entered through a link, the copy went to the wrong place.

**Found by.** A model tester, on the operator's tools.

**Cause.** `filepath.Abs` drops `..` by the text alone.

**Fix.** `state.Abs` resolves `..` as the kernel does.

**Cost.** A copy that an earlier run put in the wrong place is not found.

**Test.** `TestDotDotInAnOutputLeadsWhereItDoesForOtherPrograms`.

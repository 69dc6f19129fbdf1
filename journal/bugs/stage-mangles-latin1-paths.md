# `stage` changed a path that was not UTF-8

**Showed.** The copies went to a folder with U+FFFD in its name, and `stage` exited with 0.

**Found by.** A model tester, on `mete stage`.

**Cause.** The task travelled as JSON, which replaces such bytes.

**Fix.** The whole task travels as gob, so that the URL, the flags and the variables keep their bytes too.

**Cost.** None.

**Test.** `TestStageKeepsAPathThatIsNotUTF8`, which fails without the fix.

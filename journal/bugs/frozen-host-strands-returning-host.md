# A frozen host kept late hosts from their copies

**Found by** a model tester, on `mete stage`.

**How it showed.** A relaunched host got no work, though all the live ones were done.

**Cause.** A silent host counted as at work for ever.

**Fix.** Neither a silent host counts, nor one that has found no job by the time another is done.

**Test.** `TestWhenARoundBegins`.

# An excluded file that kept growing kept a sync from starting

**Found by** a model tester, on web servers and folders.

**How it showed.** With `--exclude '*.tmp'` on nginx or a path, `get` read nothing for as long as such a file was being
written.

**Cause.** Every entry went into its folder's sum, on which two walks must agree, and each walk waited out the newest
file's second.

**Fix.** What is not selected is never compared, awaited or asked about ([rule 3](../whole-releases.md)).

**Test.** The case "selections" of `sourcetest.Suite`, which every backend runs, and "an excluded file keeps changing"
of `TestTheCopyIsAWholeRelease` in internal/fleettest.

# The first `mete seal --reuse` through an upgraded vault reads every file

**Showed.** After `mete vault` was upgraded from e4c7020e, a seal with `--reuse` read the whole unchanged tree once.

**Found by.** A model tester, who read the mends of [the same file](../same-file.md).

**Cause.** The vault's ETags now cover each file's bytes, so none equals the one in the old seal.

**Not mended, by choice.** The old hashes could have missed an edit that a power cut had hidden. Under the new ETags they would vouch for that edit for good. The changelog names the one read as a cost of the upgrade.

**Test.** None. The tester's check still shows the read.

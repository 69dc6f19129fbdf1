# A seal reopened a folder that had been closed since

**Found by** a model tester, on web servers and folders.

**How it showed.** A folder of mode 700 arrived as 755.

**Cause.** The sealed mode replaced the listed one.

**Fix.** Every folder gets what `dataset.BothAllow`, with a marker too.

**Test.** cmd/mete/testdata/output-private.txtar.

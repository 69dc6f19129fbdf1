# A seal reopened a folder that had been closed since

**Found by** a model tester, on web servers and folders.

**How it showed.** A folder of mode 700 arrived as 755.

**Cause.** The sealed mode replaced the listed one.

**Fix.** Every folder gets what `dataset.BothAllow`, with a marker too.

**Test.** cmd/mete/testdata/output-private.txtar.

**Kin.** `--seal` lists nothing, so there the folder still arrived open. A peer that reads a path now looks at each sealed
folder's mode, at one `stat` each (`TestAFolderOfAPathThatIsClosedAfterSealingArrivesClosed` in internal/fleettest).
A web server is sent only ranged reads under `--seal`, so for that, and for files, the seal's modes stand.

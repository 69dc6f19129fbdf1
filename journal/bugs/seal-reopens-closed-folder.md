# A seal reopened a folder that had been closed since

**Found by** a model tester, on web servers and folders.

**How it showed.** A folder of mode 700 arrived as 755.

**Cause.** The sealed mode replaced the listed one.

**Fix.** Every folder gets what `dataset.BothAllow`, with a marker too.

**Test.** cmd/mete/testdata/output-private.txtar.

**Kin.** `--seal` lists nothing, so there the folder still arrived open. A peer that reads a path now looks at each sealed
folder's mode, at one `stat` each (`TestAFolderOfAPathThatIsClosedAfterSealingArrivesClosed` in internal/fleettest).
A web server is sent only ranged reads under `--seal`, so for that, and for files, the seal's modes stand.

**`mete vault`.** The first attempt sent every web server one HEAD, and ignored its failure. That closed the folder at every peer, but
broke the promise that a sealed sync asks for bytes alone: three tests in cmd/mete/manifest_test.go failed. So a peer now asks only a server that has
shown itself to be `mete vault` in the answer to a read. It asks just before it publishes, about one file in each folder, and notes for later runs that it may
(`TestAFolderOfAVaultThatIsClosedAfterSealingArrivesClosed`).

**A peer that reads nothing.** It has had no answer from the vault, so it could not know that it may ask. Now a peer that knows sends
`wire.OwnVault` on every link, ahead of any piece, and the receiver notes that before it saves a piece. So the news travels with the data.
The receiver still asks the vault itself, and a liar can therefore open no folder
(`TestAFolderThatIsClosedAfterSealingArrivesClosedAtAPeerThatReadsNothing`). A probe by every such peer was rejected, since followers
that cannot reach the vault would wait for it on every night, whatever the server.

**Left.** Files, and a vault that is down, were [mended later](given-seal-opens-closed-file.md). A peer that reads nothing and has met only liars goes by the seal. An idle agent learns of a closing only at its next sync.

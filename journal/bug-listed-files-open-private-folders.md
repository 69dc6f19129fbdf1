# `--files-from-checksums` opened private folders

**Found by** a model tester, on web servers and folders.

**How it showed.** Folders of mode 700 and 750 arrived as 755.

**Cause.** Only the named files were asked about.

**Fix.** `source.WithFolderModes` asks for each folder above them, where the files came with modes. That costs
`mete vault` one request for each folder.

**Test.** cmd/mete/testdata/output-private.txtar.

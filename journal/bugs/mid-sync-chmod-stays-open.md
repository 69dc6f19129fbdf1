# A file that the vault closed during the download arrived open

No release had this bug.

**Showed.** Under `--seal`, with over 33,000 small files, a file that was closed in `mete vault` just after the sync had begun was put in place with mode 644.

**Found by.** A model tester, who tried the read-ahead.

**Cause.** A sync with a read-ahead asked for the modes before the download, and not after it.

**Fix.** That path is deleted. Every sync asks when its download has ended, beside the rest of the last pass.

**Test.** `TestAFileThatIsClosedDuringTheDownloadArrivesClosedAfterAReadAhead`.

# A manifest that was stored with gzip was refused on S3 and the web

**Found by** a model tester, on the fixes to sources.

**How it showed.** `--checksums URL` failed if the store kept the list with `Content-Encoding: gzip`. `--seal URL` is fetched in the same way.

**Cause.** Only the code for Google, Azure and the Hub unpacked such a document.

**Fix.** Every backend that speaks HTTP now uses `rest.WholeFile`. A seal that is only found beside the data is read in ranges, so it must still be stored as it is.

**Test.** `TestAListOfChecksumsMayBeStoredCompressed` in internal/fleettest.

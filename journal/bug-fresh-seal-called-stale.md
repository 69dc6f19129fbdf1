# A link to a folder made a fresh seal count as stale

**Showed.** On nginx `latest` was a link to `v1`. With `latest/.meta` in `--checksums`, or with `--marker v1/READY`, every `get` said to seal again, which could not help.

**Found by.** A tester of the vault's clients.

**Cause.** The server shows each file a second time below the link. Those two were not in the listing that had been sealed.

**Fix.** A name in `--checksums` that leads through one of the seal's links is asked for only if the seal does not fit, and must otherwise lead to a file of the copy. The marker is left out under all its names.

**Cost.** None.

**Test.** `TestALinkToAFolderMakesNoSealStale`. Both cases fail without the fix.

**Kin.** So it was with `--marker ./READY`, with a marker that was named through the link, and if the linked folder was empty when it was sealed. The name is now cleaned and followed, and the empty folder is put back under all its names.
Each case of `TestAMarkerLeavesTheSealGoodByAnyName` fails without that.

**Second fix.** The seal was still called stale if the marker, or its folder, was also reached by a link that no seal carries, such as an absolute one. The copy must then hold the marker twice, and a job had room for one file that came after the seal.
Now a job has room for several (`MoreMarkers` in its record). If the seal fits without the files that have the marker's version and size, each peer reads each of them for itself. Together they may hold 64 KiB, and be up to 100.
`TestAMarkerThatALinkCopiesLeavesTheSealGood` and `TestEachCopyOfAMarkerIsPassedOverByTheSealsTable` fail without it.

**Left.** A seal that was made without `--from` does not fit if `--checksums` names a hidden file, since it has no hash for that. Seal with `--from`.
`TestASealOfTheListingFitsThoughChecksumsNameAHiddenFile` is expected to fail.

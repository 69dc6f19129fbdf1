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

**Third fix.** A seal that was made without `--from` was called stale if `--checksums` named any hidden file. Now it is tried on the listing alone, and the hidden files join the job as a marker does.
That takes no read, since the SHA-256 of a file of one piece is the hash of that piece. The tree is listed once more, as it is with no seal.
Such a seal now counts as any other does: a coarse one is refused, and one that is left in place after a change that kept its ETag fails the job.
`TestASealOfTheListingFitsThoughChecksumsNameAHiddenFile` and `TestAHiddenFileBesideASealIsHeldToTheVaultAndToItsChecksum` fail without it.
Its error at first said to renew `--checksums` for a marker that had changed, too, though that has none (`TestAMarkerThatChangesUnderItsETagIsNotBlamedOnAChecksum`).

**Rejected.** Having each peer read the hidden files, as it does a marker. That would cover files of some more pieces, but every peer would pay for them in full.

**Left.** The seal is still not used if a hidden file is larger than a piece, or has only an MD5, or there are over 100. Those would need a job that is partly under the checksum rule.
The warning now names the file, and says to seal with `--from`. `TestASealOfTheListingFitsThoughChecksumsNameALargeHiddenFile` is expected to fail.

**Closed.** A tree no longer goes on, at the price of another rule, beside a seal that it cannot use. It stops, names the hidden file, and says to seal with `--from`, which now costs no reads.
`TestASealThatLacksALargeHiddenFileIsRefusedWithAWayOn` follows that advice.

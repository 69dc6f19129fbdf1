# A seal that was made through `mete vault` did not fit the same folder by its path

**Showed.** `get` from the path exited with 1, and called the seal stale.

**Found by.** A model tester, on seals.

**Cause.** The seal had only the hash of the vault's versions, which end in a hash of the bytes. A path lists them without that.

**Fix.** The seal also has the hash of the shorter versions, in a new field of its index.

**Test.** `TestASealFitsTheSameFolderByItsPathAndThroughAVault`.

# A file that has rotted and changed is paid for twice under its first hash

**Showed.** Four finished copies each had a damaged byte. The file changed, kept its strong ETag, and got its first hash. Where peers may lie they bought 1,605 chunks, not 831. Under the crash rule, killed half way, they bought 400 saved chunks again. Every copy was exact.

**Found by.** A tester of the fix for [rot-and-first-hash-rebuy](bug-rot-and-first-hash-rebuy.md), which brought it.

**Cause.** The old pieces are now kept until the mended file has failed the hash. The new one then comes as after any mismatch: by quorums, or by a second try, which a restart begins anew.

**Left.** No other mend was built. Until the rotten piece has been fetched, the hash cannot tell this file from one that has only rotted. To drop both is the older bug, which needs only rot, and no vault that breaks its word; so the fix stays.

**Test.** `TestAFileThatHasRottedAndChangedUnderItsETagIsBoughtOnce` is expected to fail.

# `mete verify` did not compare the digest, nor read the disk itself

**Showed.** It was only read in the code, and then shown by the test. Under the crash rule a root is no cryptographic hash, so a crafted
change would have been called intact.

**Found by.** An outside review of 0790001.

**Cause.** Verify printed the BLAKE3 digest that it had worked out, and never looked at the one on record. It also read through the page
cache.

**Fix.** It holds each file to its recorded digest, and reads as the last pass does. A file that can't be read is called so, and not called
different.

**Cost.** It no longer gains from a warm cache. On ext4 with `data=journal` it still sees the cache for pages that a program has mapped.

**Test.** `TestVerifyComparesTheDigest` fails without the comparison. It alters the record; no collision was made.

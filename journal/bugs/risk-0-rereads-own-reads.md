# A stronger declaration threw away the peer's own reads

**Showed.** Switching a finished copy to `--risk 0` cost 4,025 reads again.

**Found by.** A review of the first draft of the fixes.

**Cause.** A donor was trusted whole or not at all.

**Fix.** Of a donor that is not trusted, a job keeps the pieces that this peer read from the vault, and finished files that
matched a trusted checksum. The record of a read now has its root, as votes may have overturned it since. It is passed on
from job to job.

**Cost.** 32 bytes in the journal for each piece read. The crash rule records no reads, so its own are still read again under
a stronger declaration.

**Test.** `TestOwnReadsOutlastAStrongerDeclaration` and `TestAFileThatMatchedItsChecksumOutlastsAStrongerDeclaration`. They
fail with the fix taken out, and the first also if the root is not compared, or the record not passed on.

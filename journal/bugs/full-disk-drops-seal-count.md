# A read of a seal on a full disk went uncounted

**Showed.** A peer started on a full disk, read the seal's trailer, and failed. Its next run said done after 53 reads, where the vault had served 54.

**Found by.** The audit, in its fleet 91043.

**Cause.** With no `--max-reads` a full disk does not stop that read, since the job may yet make room. The count was then kept only in memory.

**Fix.** It is now written as the length of a file with no blocks. Earlier releases wrote that form, so all can read it.

**Cost.** Such a file cannot name the data, so its reads count for the next job even if the vault has changed.

**Limit.** A disk with no room cannot keep the trailer, so each run on it buys that again. One with no inode left cannot count it either.

**Test.** `TestAReadOfASealIsCountedOnAFullDisk` fails without the fix.

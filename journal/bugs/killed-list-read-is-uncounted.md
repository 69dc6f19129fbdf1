# A kill leaves the read of a list uncounted

**Showed.** A node that is killed as its list of checksums arrives reads the list again, and counts it once.

**Found by.** Reading the code.

**Cause.** A new pointer or list is counted only after it is read, since it says which data the count belongs to.

**Fix.** None yet.

**Test.** `TestAListIsCountedAlthoughAKillEndsItsRead`, marked as a known bug.

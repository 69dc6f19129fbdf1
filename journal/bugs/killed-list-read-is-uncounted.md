# A kill left the read of a list uncounted

**Showed.** A node that was killed as its list of checksums arrived read the list again, and counted it once.

**Found by.** Reading the code.

**Cause.** A new pointer or list was counted only after it was read, since it says which data the count belongs to.

**Fix.** Each such document has [a tab of its own](../document-tabs.md) in the state folder, which is written before the request. A look then moves the tab to the data that it has found.

**Test.** `TestAListIsCountedAlthoughAKillEndsItsRead`.

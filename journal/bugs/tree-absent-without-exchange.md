# On a disk that cannot exchange two folders, a tree is absent for a moment (open)

**Showed.** On a FUSE disk, `get` replaced a tree ten times, and 36 to 521 of a reader's opens found no such file. So it was in 0790001. NFS has no exchange either. No byte was wrong or lost.

**Found by.** A tester of the promises.

**Cause.** With no exchange, the older tree is renamed away, and then the new one into its place.

**Left.** No fix is possible while the output is a folder: a rename replaces only a folder that is empty. To replace it file by file would show a mix of two versions, and to refuse such disks would shut out NFS.
An agent switches a link, which is atomic everywhere. To make the output of `get` such a link on these disks was weighed, and not built: `cp -a`, `tar`, `mv` and `rm -r` would then act on the link and miss the data, and a copy that is already a folder would still be absent once.

**Test.** `TestATreeIsNeverAbsentOnADiskThatCannotExchangeFolders` is expected to fail.

# Two `get`s of small files both failed on XFS, with room for 1.8 copies

**Showed.** With 4,000 small files, both failed in 12 pairs of 15. Ext4 with blocks of 1 kB jammed in 5 of 5.

**Found by.** A model tester, who read the mend of [processes-share-room-and-jam](processes-share-room-and-jam.md).

**Cause.** XFS makes its inodes out of free blocks, and the pledge had no room for them. With small blocks, mete probably overstates the need, so that neither job gets a pledge.

**Fix, in part.** A pledge now has 1 KiB for each inode. Both `get`s still failed in 4 pairs of 30, and that was not traced. Small blocks are not mended. Both stay listed under the older bug.

**Test.** None shows this on XFS. `TestOneOfTwoCopiesFinishesUnderAQuotaWithRoomForOne` is marked for the older bug.

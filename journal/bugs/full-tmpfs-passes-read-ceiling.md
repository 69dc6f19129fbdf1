# On a tmpfs that is too small, a peer buys pieces that it cannot save

**Found by** a model tester, on [the fix for a full disk](full-disk-rebuys-small-files.md). Release dea0d410 has it too.

**How it showed.** A `get` was tried six times on a tmpfs with too little room, and once more with enough. It paid 10,240 to 14,056 chunks for 10,000, by the size of the files.
On ext4 it paid 10,000, or 124 more with files of 20 kB. No saved chunk was lost, and the copy was exact.

**Cause.** On tmpfs, `disk.allocate` reserves nothing for a file that is under a quarter of the free space, and does not add such files up. `Store.MakeRoom` still takes them for reserved.
So the disk fills at a write, which stops the run at once.

**Fix.** `MakeRoom` asks the file whether it has its blocks. The pieces of one that has not are counted against the free space, as those of small files and clones are.

**Left.** The 124 chunks that small files cost on a full ext4 disk were not looked into, and have no test. docs/errors.md warns of them.

**Test.** `TestAPieceThatWasGivenRoomOnTmpfsCanBeSaved` in internal/store fails without the fix. It is skipped where it may not mount.

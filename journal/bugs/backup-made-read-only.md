# `get` changed the mode of a user's own hard link

**Showed.** After `cp -al`, the next night made an unchanged file read-only, in the backup and in the new copy.

**Found by.** An outside test of 0790001.

**Cause.** Any second name was taken for another version of mete's. A rename onto a more private name, and the repair of a mode, changed the
shared inode too.

**Fix.** A file's mode is changed only if its one other name is in the copy before. If a file with more names needs another mode, the new
copy gets an inode of its own.

**Cost.** One copy of such a file, and one more read of it.

**Test.** `TestAUsersOwnLinkKeepsItsMode` fails in all four cases with the fix taken out.

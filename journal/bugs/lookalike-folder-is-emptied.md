# `--delete-foreign` deleted from a user's folder that held the dataset's files

**Found by** a model tester, on the output, from reading the code. It then showed on the real program.

**How it showed.** A copy was removed, and the user's own folder took its name. The next release deleted the user's
files if that folder had most of the dataset. If the receipt had been lost as well, one file of the dataset was enough.

**Cause.** A folder with most of the receipt's files passed for a restored copy. A receipt that is written again has
sizes only for the files that were found, so those were always "most".

**Fix.** What a folder holds never allows a deletion. Only the inode that mete made does. A folder that merely looks
like a copy is still replaced, but the rest of it is set aside. The receipt forgets the inode's number before it takes
stamps from any other folder, in a repair and in `Reclaim`. That replaces the mark `foreignFolder` and its walk.

**Cost.** After a restore, or on a disk that renumbers its inodes at each mount, indexes are set aside once and not deleted.

**Tests.** `output-lookalike.txtar` and `TestNewStampsDoNotMakeAFolderOldEnough`.

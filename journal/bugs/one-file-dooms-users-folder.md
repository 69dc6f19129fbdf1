# A user's folder that reused the copy's inode number was deleted

**Showed.** Under `--delete-foreign`, a folder in the place of a removed copy lost its files, if it had one of the dataset's, such as LICENSE.

**Found by.** A model tester, on the output.

**Cause.** The inode number and one file passed for proof of a copy, and ext4 soon reuses a number.

**Fix.** The number counts only if the folder was born no later than a change time on the receipt, which a later folder cannot be. Old receipts have those times too, so no format changes. Where the disk keeps no birth time, the folder must hold a file with the inode number on record.

**Cost.** A folder that has most of the dataset's files, by name and size, still passed for a restored copy. That was [mended later](lookalike-folder-is-emptied.md).

**Test.** `TestAFolderIsKnownByItsNumberOnlyIfItIsOldEnough`.

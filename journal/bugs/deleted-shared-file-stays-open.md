# A line did not close a file in older versions, once that file was deleted from `current`

**Showed.** A file that the versions shared was deleted from the one in use, and a line in the overrides file then closed it. It stayed open in the older versions.

**Found by.** A model, while it tested the mend of [grant-fills-disk-and-lapses](grant-fills-disk-and-lapses.md).

**Cause.** `closeLikewise` passed over a file whose inode was on record for the version in use, although that version no longer had the file.

**Fix.** It looks at the file in use, and not at the record.

**Test.** `TestALineClosesOlderVersionsThoughTheirSharedFileHasLeftTheOneInUse`.

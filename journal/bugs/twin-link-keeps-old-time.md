# A new version kept the modification times of the last one

**Found by** the outside check of the promises, with seed 560460069 on 54746e6c. No release has this bug, since a45b5564 has no twin.

**How it showed.** A tree of 1,013 files on S3 went back to its first version. Seven agents of eight switched to the right bytes, but 48 files had the times of the version before.
Those were the files that had the same bytes in both versions and another time, and that no kept version had with the right time. The record's hash of the times matches exactly that set.

**Cause.** The twin of a large tree has hard links to its small files. The import leaves an unused link on the stage, to be replaced when its pack is written.
The pack's writer passed over a file that had its bytes already. Two names of one file have one time, so the store could not set the new time without changing the kept version, and it published the old one.

**Fix.** dfc54345 made the pack's writer replace such a link, but added no test. A pack that was put on record without being written still kept the old time.
Publishing now copies any staged file that is still a link to the last version and lacks its time, however it came to be there.

**Cost.** A file that is copied so late is checked again before the switch. The stage is searched for such files only if the survey has seen one.

**Test.** `TestATwinsLinkDoesNotKeepTheOlderVersionsTime`. Its row for a fetched pack fails without dfc54345's change, and its row for a pack that is found in place fails without this one.
The second case was shown only in the store's own test, and the outside seed was not run again.

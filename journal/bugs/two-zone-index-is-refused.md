# A sound nginx tree was refused if only some folders were listed in local time

**Showed.** With `autoindex_localtime on` in one location, `get` exited with 1 and said that the dataset had changed.

**Found by.** A model tester, at 7498287f.

**Cause.** All the files of a host [were held to one offset](open-file-cache-passes-for-zone.md), but the setting is per location.

**Fix.** Only the files of one folder are held to one offset. Across folders the rule is again that of e4c7020e, which compares files whose shown times are within an hour.

**Cost.** A folder passes if all its files are stale by one zone's offset and have kept their sizes. It answers just as a sound folder in that zone does.

**Test.** `TestEachOfNginxsFoldersMayHaveItsOwnZone`.

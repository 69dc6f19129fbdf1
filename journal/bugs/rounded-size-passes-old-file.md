# An old file of 20K passed although nginx's index said 3M

**Showed.** With `open_file_cache` and `autoindex_exact_size off`, `get --trust-mtime` exited with 0, with an old file beside a new one.

**Found by.** A model tester, at 7498287f.

**Cause.** A size that ended in K, M or G was ignored.

**Fix.** The served size is rounded as nginx rounds it, and must be the one that is shown.

**Left.** An old version of the same minute and rounded size [fits the index](open-file-cache-passes-for-zone.md). The sizes in other servers' HTML indexes are not read.

**Test.** `TestAFileIsHeldToTheRoundedSizeInNginxsIndex`.

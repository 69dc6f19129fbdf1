# An empty file that was written anew failed a sync behind open_file_cache

**Found by** a model tester of [emptied-file-passes-open-file-cache](emptied-file-passes-open-file-cache.md), whose fix caused it.

**How it showed.** An empty marker had no line in the list of checksums. nginx served it with its last time, and `get` refused it as an older file.

**Cause.** A list no longer excused any empty file that lags behind the index, even where the index shows no bytes either.

**Fix.** A list excuses a file that is both listed and served as empty. With no list it is still refused, since it shows a cache that could have other old files.

**Cost.** The copy of that file may have its last time.

**Test.** `TestAListExcusesAFileThatIsListedAndServedAsEmpty` in internal/resolve.

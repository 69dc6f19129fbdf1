# Behind nginx's open_file_cache, an old file passed for one in another time zone

**Showed.** nginx had an HTML index and `open_file_cache`. A file was replaced by one that was an hour newer, or of the same minute. `get --trust-mtime` exited with 0, with the old file among the new ones.

**Found by.** Reading the code. It was then shown on nginx itself, in four ways.

**Cause.** No query gets past that cache, so the index is the only evidence. mete ignored the index's sizes. It also let any offset pass that a zone or summer time could explain, as it must for Apache.

**Fix.** A file is held to all that nginx's own index says. The size, [exact or rounded](rounded-size-passes-old-file.md), must be the served one. The files of [a folder](two-zone-index-is-refused.md) must have one offset, since nginx adds its present offset to every time.

**Cost.** No request and no wait.

**Tried.** A wait of three minutes, where the index showed the present time, [stalled sound servers](local-time-index-stalls-get.md) and was undone.
Other spellings of the name, such as `//f`, `/./f` or `%66`, cannot get past the cache, whose key is the path after nginx has normalised it. To refuse every offset but 0 would refuse sound servers that list in local time.

**Left; no fix is possible** (`open-file-cache-fits-index`). If the old files fit the index, every answer is the one that a sound nginx with those very files would give.
That is so for a hidden or single file, for an old version of the same minute and size, and for a folder whose files have all kept their sizes and moved by one zone's offset.
A program that copies the sound vault must copy these too. To wait proves nothing, since `open_file_cache_valid` has no upper limit and no answer shows it. A seal prevents all of them.

**Test.** `TestAnOpenFileCacheDoesNotPassForATimeZone` fails without the fix. `TestAnOpenFileCacheIsFoundOutThoughTheIndexFitsIt` marks what is left.

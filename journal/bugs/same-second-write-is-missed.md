# A file that was written twice in one second was kept wrong for good

**Showed.** A file was written, read by `get`, and written again within that second. Every later `get` kept the first bytes,
though the publisher never kept an mtime.

**Found by.** A tester of the vault's clients.

**Cause.** nginx's ETag counts whole seconds.

**Fix.** If a HEAD or a listing shows a file of the server's present second, mete waits until that is over before it goes on
(`outlastSecond`). Any write after that gives a new ETag.

**Cost.** A second or two, for a run that begins as a file is written. The file system's clock must agree with the server's.

**Test.** `TestAListingOutlastsTheSecondOfItsNewestFile`. 0790001 returns at once.

# A stale cache gave a tree with files of two releases

**Showed.** Behind nginx's `open_file_cache`, a `get` that began just after an atomic switch said done with one release's genome
and the last one's index.

**Found by.** An outside test of 0790001.

**Cause.** nginx lists folders afresh, but answers for a file from one that it has open. mete held the HEAD to the listing's size
only. On S3 it did not hold it to the listing at all.

**Fix.** A HEAD must give the listing's time, or on S3 its ETag and size. If not, the tree is listed again, and the answers that
fitted are kept. When one listing has been contradicted for two minutes, that is an error which names the file
(`source/contradiction.go`).

**Cost.** A run may wait two minutes, listing again up to some twenty times. A server whose `Last-Modified` never agrees with its
listings is refused. A single file has no listing, so a server's own stale cache can still give its last version, whole.

**Test.** `TestAStaleCacheIsWaitedOutButNeverBelieved` and `TestAnObjectIsHeldToItsListing`. 0790001 lists the stale version in
both.

**Tried.** Comparing only nginx's ETags, and listing again until they agree. That missed other servers, and never ended for one
that never agrees.

# Under a seal, a cache that had a file at another size failed every sync

**Found by** a model tester, on web servers and caches.

**How it showed.** A file grew, and the release was sealed again. Behind nginx's cache each run failed with "its size was 310000 and is now 300000", or with 416.

**Cause.** Only a failed hash sent a job's reads past the cache. A wrong size ended the job before any hash was taken.

**Fix.** The first read that gets another version, by its size, its ETag, 412 or 416, raises the job's doubt as a failed hash does, and is repeated under `mete-job`. Only then is it an error.

**Cost.** If the file has really changed, the error comes a few requests later. One of those is billed if the server sent bytes.

**Test.** `TestAReadThatGetsAnotherVersionIsRepeatedPastTheCache` in internal/source/web.

**Tried.** The first version kept the older retry of a 412 within each of the two tries. Behind a balancer whose servers have different ETags, most reads then got through by luck,
so one peer failed late and the others waited for it. The two retries are now one (`TestAReadOfAnotherVersionIsNotTriedOften`).
A 404 raised the doubt too, until [early-get-spoils-sealed-query](early-get-spoils-sealed-query.md).

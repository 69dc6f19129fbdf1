# One throttled request lost the bucket's region

**Showed.** `publish` failed with a bare 301.

**Found by.** A model tester.

**Cause.** The writers' client learned the region from one request, whose error it dropped.

**Fix.** Every request goes through the readers' `call`, which follows the region. The first request is gone. See [one client for readers and writers](../one-client.md).

**Test.** `TestStoresWithQuirks`.

# `--forget` could not free a full disk

**Showed.** It failed to write its catalog.

**Found by.** A model tester.

**Cause.** It deleted nothing until it had written a catalog of the whole repository.

**Fix.** On a full disk it gives up a reserve, then the old catalogs, and writes the new catalog after its deletions. See [one client for readers and writers](../one-client.md).

**Test.** `TestAFullDiskStopsNoForgetAndNoRollback` and `TestFailuresAtEveryCallToADisk`.

# `publish` ignored a renewed file of credentials

**Showed.** It failed with 403 when its Azure signature lapsed, although the file had a new one.

**Found by.** A model tester.

**Cause.** Only readers were wrapped in the code that reads the file again.

**Fix.** `backend.Renewing` lies beneath both, for each request. Azure's blocks are staged one by one, so a denial costs one block. See [one client for readers and writers](../one-client.md).

**Test.** `TestStoresWithQuirks`.

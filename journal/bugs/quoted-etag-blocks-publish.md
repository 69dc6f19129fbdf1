# A store that wants bare ETags was left with half a repository

**Showed.** `publish` tried for two minutes, and left 20 lists.

**Found by.** A model tester.

**Cause.** The probe never showed that a true condition is taken, and each attempt wrote a new list.

**Fix.** The probe makes a true write first. If S3 refuses that, the bare ETag is tried and kept. A refused write of the pointer is repeated with the same list. See [one client for readers and writers](../one-client.md).

**Test.** `TestStoresWithQuirks`.

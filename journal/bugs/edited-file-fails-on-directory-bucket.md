# An edited large file could not be published to a directory bucket

**Showed.** Each run failed with 501.

**Found by.** A model tester.

**Cause.** An upload that copies parts sends the others with `Content-MD5`, which such buckets refuse.

**Fix.** Any refusal of such an upload starts it again as a plain one. See [one client for readers and writers](../one-client.md).

**Test.** `TestLargeObjectsOnS3WithFaults`.

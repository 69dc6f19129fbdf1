# A gateway's page with status 200 passed for a write, and for an empty listing

**Showed.** `publish` reported a release that lacked a file, a rollback moved nothing, and `--forget` deleted nothing. Each exited with 0.

**Found by.** A model tester.

**Cause.** The AWS SDK takes any 2xx answer for success, and no command looked at the store again.

**Fix.** An answer must have the form of S3's, and writers list through the readers' code. Whatever the answer, a command reads back its list and its pointer, and lists the store after its uploads and deletions. See [one client for readers and writers](../one-client.md).

**Test.** `TestFailuresAtEveryRequestToABucket` and `TestLargeObjectsOnS3WithFaults`.

# One unanswered request hung every writer

**Showed.** `publish` and rollbacks still waited after 700 s, on S3, Google and Azure.

**Found by.** A model tester.

**Cause.** Writers had bare HTTP clients with no watchdog.

**Fix.** They use the readers' `PatientClient`, which now hears sent bytes, leaves a write's headers alone, and never repeats a write for being slower than usual. See [one client for readers and writers](../one-client.md).

**Test.** `TestFailuresAtEveryRequestToABucket` and `TestASlowUploadIsSentOnce`.

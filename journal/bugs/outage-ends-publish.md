# A minute of throttling ended `publish`

**Showed.** It exited with 1 after 62 to 75 s of 503.

**Found by.** A model tester.

**Cause.** Writers gave up after ten tries, and each try sent a large file from its start.

**Fix.** Each request, and so each part, is repeated with the readers' pauses until the store answers. A full store and a locked object still end the command. See [one client for readers and writers](../one-client.md).

**Test.** `TestFailuresAtEveryRequestToABucket`.

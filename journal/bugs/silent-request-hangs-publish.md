# A silent request held `publish` for ever

**Showed.** A publish of 400 kB had neither ended nor asked again after 200 s.

**Found by.** A model tester.

**Cause.** That of [unanswered-request-hangs-every-writer](unanswered-request-hangs-every-writer.md).

**Fix.** The same. The patience doubles for each request, whatever its upload's ID. See [one client for readers and writers](../one-client.md).

**Test.** `TestFailuresAtEveryRequestToABucket` and `TestStoresWithQuirks`.

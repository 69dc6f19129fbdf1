# A proxy's page for the pointer's write made `publish` delete the list in use

**Showed.** `publish` exited with 0, and the pointer then named a list that was gone.

**Found by.** A model tester.

**Cause.** `change` deleted the old list on the word of the write's answer.

**Fix.** It deletes a list only when a pointer that it has read since names a later one. See [one client for readers and writers](../one-client.md).

**Test.** `TestFailuresAtEveryRequestToABucket`.

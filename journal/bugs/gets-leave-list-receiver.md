# Finished `get`s exited while they were sending the list of files

**Showed.** With no fault, a follower on a slow link was still receiving the list when the other `get`s finished. They exited, and it never finished.

**Found by.** A model tester, on the core.

**Cause.** A `get` stayed for the callers that it had turned away, but not for those with a call still open.

**Fix.** It stays for every node that is fetching the list. That mend bred [frozen-list-receiver-holds-get](frozen-list-receiver-holds-get.md), whose own mend drops a caller that has gone silent.

**Test.** `TestGetsStayForNodesThatAreStillFetchingTheListOfFiles` in internal/fleettest/nightly.

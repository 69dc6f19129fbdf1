# Gets behind NAT were stranded while they waited for the list

**Showed.** Twelve `get`s that nobody could call waited for the list of files, while the three others finished and left. The twelve never finished.

**Found by.** A model tester.

**Cause.** A node that waits for the list is in no job, so nobody stayed for it. It also [never asked a busy node again](busy-join-never-asked-again.md), but mending that alone did not help.

**A first fix** had a `get` stay for 10 s after it had turned a caller away. That missed a few callers, which are never turned away, and a tester showed that it stranded a slow follower that could be called, too. It also took a list in the socket's buffer for delivered, and let the `get` exit just as the caller joined the job, since the core had agreed to that long before.

**Fix.** A `get` stays for each node on no roster that has asked it for a list which it has: during the call, and for 10 s after that or 2 s after the node's first link. The call lasts until the caller hangs up, and a node that waits asks its meeting point again every 5 s.
The core must then agree again that the `get` may leave. All this lasts an hour at most.

**Cost.** After a very short job, a `get` exits up to 10 s later if such a caller never links to it. While a list is slow to come, each waiting node makes one more call in 5 s.

**Test.** `TestGetsStayForNodesThatAreStillFetchingTheListOfFiles` in internal/fleettest/nightly, which replaces a unit test of the first fix. It failed before.

That fix bred [a hang and slow exits](frozen-list-receiver-holds-get.md), whose mend has shortened the stay.

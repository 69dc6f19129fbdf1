# A very short `get` does not replace a crashed node

**Shows.** A roster's follower is killed. A `get` with the same name and address then finishes in about a tenth of a second, as with a tiny dataset.
`mete status` still counts the crashed node as down, so `--wait` fails.

**Found by** a model tester.

**Cause.** `Introduce` (mesh/introduce.go) looks every 100 ms to see whether the port has opened. A run that ends before the next look has introduced itself to nobody, and so `leaveFleet` (mesh/goodbye.go) says no goodbye.

**Why it is open.** A shorter period would only narrow the gap. The run would have to remember its identity and its stated address from when the port was open, and call its seat's members as it leaves.
That can add three seconds to the exit of any follower that has reached no member, and was not built.

**Test.** `TestAShortRunReplacesTheCrashedOneInItsSeat` has runs of 1 s and of 10 ms, and the shorter is expected to fail.

# With no roster, a `get` that is killed within a second of meeting a member forgets it

**Shows.** A `get` takes its seat, finishes, and is killed, all within a second. The other member is paused and unfinished. When the `get` is run again, it exits without that member.
If it is killed two seconds later, it stays. The member that is left must then finish without it, and waits if too few others remain.

**Found by** a model, which read [the design of these waits](../waits-across-restarts.md).

**Cause.** The note of unfinished holders is written once a second, and at an orderly stop (runner/holders.go). A run that starts with the whole copy takes no seat, so it meets nobody again.

**Why it is open.** A shorter period would only narrow the gap. To close it, the note must be on disk before the copy is complete there, and before the node answers a holder that it meets later.
That puts a write into the protocol's steps, which was not built.

**Test.** `TestWithNoRosterAKilledGetStaysForAMemberThatItHadMet` has both timings, and the early one is expected to fail.

# A node that moves to a new seal or roster while it waits for nobody forgets its old job

**Shows.** A node stays for any other that still calls about a job which it has left (leave/behind.go). It loses its list of those jobs if, as it moves, it has no unfinished partner, has excused nobody and serves no follower.
That can be so with no roster, and at an unfinished follower. It then does not stay for a node that is late to move. Nodes that had somebody to wait for do stay.

**Found by** a model, by reading.

**Cause.** If the last job handed over no debts of those kinds, `Leaver.Recover` replaces all of `Debts` with what the journal has. The journal has only `Members`, `Excused` and `Finished`, so `Jobs` and `Foretold` are lost.
The loss of `Former` and `Awaited` does no harm: the first has been applied by then, and the `Leaver` never reads the second.

**Why it is open.** `Recover` should replace only its three fields. That makes more nodes stay for a caller, and with no roster that wait has no end, so it needs trials on fleets that it has not had.

**Test.** `TestEarlierJobsOutlastTheReadingOfTheRecord` is expected to fail. It shows the loss of the list. No fleet has been seen to strand a node by it.

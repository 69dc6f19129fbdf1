# A node that moved to a new seal or roster while it waited for nobody forgot its old job

**Showed.** A node stays for any other that still calls about a job which it has left (leave/behind.go). It lost its list of those jobs if, as it moved, it had no unfinished partner, had excused nobody and served no follower.
That can be so with no roster, and at an unfinished follower. It would then not stay for a node that was late to move. Only a unit test showed the loss, and no fleet was seen to strand a node by it.

**Found by** a model, by reading.

**Cause.** If the last job handed over no debts of those kinds, `Leaver.Recover` replaced all of `Debts` with what the journal had. The journal has only `Members`, `Excused` and `Finished`, so `Jobs` and `Foretold` were lost.
The loss of `Former` and `Awaited` did no harm: the first had been applied by then, and the `Leaver` never reads the second.

**Fix.** `Recover` replaces only those three lists.

**Cost.** Such a node now stays for a caller of its old job, as every other node that has moved does.

**Test.** `TestEarlierJobsOutlastTheReadingOfTheRecord`.

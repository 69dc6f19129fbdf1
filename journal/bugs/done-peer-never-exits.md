# A peer that missed the end never exited, and blocked every later night

**Showed.** A peer that was done was frozen while the last one finished. It woke, and served nobody for ever. The next night's `get` was refused its output.

**Found by.** An outside test of 0790001.

**Cause.** It wanted a farewell that only those who had left could give, and held the output's lock meanwhile. So did any `get` in a fleet with a dead member.

**Fix.** With [the roll call](../roll-call.md) the others stay for a frozen peer. And a `get` that only waits gives way to the next on its output
(`fetch/handover.go`), and exits with status 4. The next lists the vault and works out its job before it asks.

**Cost.** A new exit status. Two empty files in the state folder. A run that takes over can still be refused afterwards, for a user's file in the output, say.

**Tried.** A first version gave way only when done, with status 0, and to any command. A reviewer showed three flaws: `mete get && analyse` started just as its copy was
replaced, a straggler that waited still blocked later nights, and a mistyped URL ousted the servers that a late peer needed.

**Test.** `get-handover.txtar`, `TestAGetThatWaitsGivesWay`, `TestAGetThatWaitsForTheVaultGivesWay` and `TestARunWithNoJobTakesNothingOver` fail on that first version, and
all but the last on 0790001. `TestAGetThatHasStoppedWaitingKeepsItsOutput` and `TestTheNextRunWaitsForOneThatIsSlowToStop` cover the edges, as does
`TestAPeerThatFailedAndWasThenDoneGivesWayWithStatus4`, and
`TestWhoIsWaitedFor` the frozen peer.

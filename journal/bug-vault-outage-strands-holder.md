# A holder that could not see a late seal was taken for gone

**Found by** a model tester, on the core under faults.

**How it showed.** With no roster, one holder lost its way to the vault while a seal came. The rest moved, finished and left. It then waited for ever.

**Cause.** It hung up on calls about the new job, and 30 s of that count as gone. A node that has gone on to other data does the same, and must hold nobody.

**Fix.** The holder's own calls tell the two apart, since they name the job that the others have left. A node now remembers its earlier jobs of this version,
and stays for 30 s after each such call. That covers followers too. It [ends after ten minutes](bug-old-roster-follower-holds-fleet.md), so a longer outage still leaves the holder behind. Calls in the first 15 s do not count, so an ordinary move costs nothing.

**Test.** `TestAHolderThatCannotSeeALateSealYetIsWaitedFor` in internal/fleettest, which failed before.
An outage of fifteen minutes stranded the holder in 8 runs of 16. Why the rest finished was not traced, so that case has no marked test.

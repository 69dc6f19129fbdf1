# A holder that could not see a late seal was taken for gone

**Found by** a model tester, on the core under faults.

**How it showed.** With no roster, one holder lost its way to the vault while a seal came. The rest moved, finished and left. It then waited for ever.

**Cause.** It hung up on calls about the new job, and 30 s of that count as gone. A node that has gone on to other data does the same, and must hold nobody.

**Fix.** The holder's own calls tell the two apart, since they name the job that the others have left. A node now remembers its earlier jobs of this version,
and stays for 30 s after each such call. That covers followers too. With a roster it [ends after ten minutes](old-roster-follower-holds-fleet.md). Calls in the first 15 s do not count, so an ordinary move costs nothing.

**A second fix.** At first that limit held with seats too, where there is no roster for a node to miss. And the holder's questions about the seal
kept doubling their gap while the vault failed them, so after eleven minutes it would ask again only in the seventeenth. A failed question is now repeated within ten seconds.

**Cost.** A node that never reaches the vault again holds its fleet for as long as it runs, as any unfinished holder does.

**Test.** `TestAHolderThatCannotSeeALateSealYetIsWaitedFor` in internal/fleettest, which failed before.
Its outage of eleven minutes failed two runs of three before the second fix.

# A finished node never said done again, once its data had been sealed

**Found by** a model tester, on the core under faults. Fleet 508066 had shown it on dea0d410.

**How it showed.** The publisher sealed the data after the fleet had left. A node that ran its `get` again waited for ever, with an exact copy.

**Cause.** No piece counts without its page of the seal's table, and a node alone may not read all of those.

**Fix.** That of [late-seal-strands-last-nodes](late-seal-strands-last-nodes.md): it works the table out from its copy. The same exception for a selection holds.
A member then stays for its partners, as in any new job.

**Test.** `TestAFinishedNodeThatIsRunAgainAloneUnderALateSealIsDone` in internal/fleettest, which fails without the fix.

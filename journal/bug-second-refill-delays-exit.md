# A server that refilled one member twice in a run left ten minutes late

**Showed.** A lone server exited after 606 s, and not 34 s.

**Found by.** A tester of the roll call. It came with [restarted-last-server-leaves](bug-restarted-last-server-leaves.md).

**Cause.** A member's need is struck from the record only once in a run, so that a liar cannot fill the journal. The roll call read that record as the present state.

**Fix.** The run remembers that the need has been met. What is recorded is bounded as before.

**Cost.** None.

**Left.** If the server is restarted after the second refill and before it has left, it waits the ten minutes.
`TestANeedThatHasBeenMetTwiceHoldsNoLaterRun` is expected to fail.

**Test.** `TestOnlyANeedThatStandsHoldsTheServer` fails without the fix, and shows too that a third need still holds the server.

# A server that refilled one member twice in a run left ten minutes late

**Showed.** A lone server exited after 606 s, and not 34 s.

**Found by.** A tester of the roll call. It came with [restarted-last-server-leaves](restarted-last-server-leaves.md).

**Cause.** A member's need was struck from the record only once in a run, so that a liar could not fill the journal. The roll call read that record as the present state, and so did the next run.

**Fix.** The run remembers that the need has been met. It is struck from the record each time, but no sooner than 1, 2, 4... seconds after the last.

**Cost.** A liar can cause two records of a few bytes for each doubling of a run's length, or 35 in a day, where it could cause three.
A server that is restarted within such a rest still has the need on record. The rest before the second refill is struck out is one second, and before the tenth four minutes.

**Test.** `TestOnlyANeedThatStandsHoldsTheServer` and `TestANeedThatHasBeenMetTwiceHoldsNoLaterRun` fail without the fix, and show too that a third need still holds the server.
`TestAMemberThatKeepsChangingItsMindCausesEverFewerRecords` bounds the cost.

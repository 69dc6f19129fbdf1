# A stop in a second read costs that read again (open)

**Showed.** Under `--read-twice always`, with a vault at 4 chunks a second, a peer was killed 9 s into its second reads. 24 chunks were bought a third time.
A peer that is restarted more often than one such read takes never saves that piece.

**Found by.** A tester of the core.

**Cause.** `readAgain` reads into a buffer of its own, of which no record knows.

**Fix.** None was built. To log each chunk that was read alike, as spot checks are, would put a whole share in the journal and in memory. To keep them as remnants, in their place,
should work, but a read that has been called off must then never write to a file that is being published.

**Test.** `TestAStopInASecondReadCostsNoThird` is expected to fail.

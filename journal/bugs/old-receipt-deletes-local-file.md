# After a roll-out was given up, a local file was deleted without a word

**Showed.** The later version's copy was deleted since the version in use had the bytes. That one's was then deleted since the later version had received them.

**Found by.** A model tester, who read the mends of the agent at a75a0f86.

**Cause.** A version's list of what it had passed on outlasted its return to use.

**Fix.** The list holds only for the turn in use that it ended.

**Test.** `TestAVersionThatReturnsToUseLosesNoFile`.

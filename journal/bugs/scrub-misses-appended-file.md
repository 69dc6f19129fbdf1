# The scrub did not see that a file had grown

**Showed.** After `echo stray >> current/a` the agent stayed done, round after round of the scrub.

**Found by.** A tester of the agent.

**Cause.** The scrub read only the pieces' ranges, and looked at the size only of files that should be empty. It also passed a link, an empty file or an empty folder that had become something of another type.

**Fix.** Once a round it looks at every entry, and publishes again if one is too long or of the wrong type. As in any repair, what was written is set aside. Nothing is bought.

**Cost.** One `lstat` a round for each file.

**Test.** `TestTheScrubFindsWhatNoPieceShows`, which fails without the fix.

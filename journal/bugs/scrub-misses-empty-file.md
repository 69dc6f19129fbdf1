# The scrub did not notice that an empty file had been deleted

**Showed.** An empty file, an empty folder or a link was removed from the copy of a peer that was serving. It stayed away until the next run.

**Found by.** A tester, by reading, and then the test below.

**Cause.** The scrub goes by pieces, and those have none.

**Fix.** Once in each round it looks at them. If one is missing, has bytes or leads elsewhere, the copy is published again, which makes it anew. Not so if the whole output is away.

**Cost.** One `lstat` for each of them in a round. Nothing is read from the vault.

**Test.** `TestTheScrubRestoresWhatHasNoBytes`, which waits in vain without the fix.

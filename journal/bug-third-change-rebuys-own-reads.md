# Some chains of three runs still buy own, saved reads again (open)

**Showed.** [The seeded test of the bill](what-the-bill-can-promise.md) found three such chains, which that entry lists.

**Found by.** That test.

**Cause.** The record does not keep who read a chunk in those cases, or keeps a doubt for a whole file.

**Fix.** None has been tried. A hash of every own read, under every rule, would mend all three, and would have each peer hash its share once more.

**Cost.** At most the peer's own earlier reads of that version, once.

**Test.** `TestAReadThatWasCalledOffOutlastsAStricterDeclaration` shows one of them, and is expected to fail.

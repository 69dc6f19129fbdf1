# One stale answer outweighed the whole fleet

**Showed.** With no hash, one peer of four said done with old bytes from a cache.

**Found by.** A model tester, on what the journal and the manual already admit.

**Cause.** An own read was sure at once, and exposed all who disagreed.

**Fix.** [The rule](../one-read-one-vote.md) that an own read needs a quorum before done.

**Cost.** A peer whose fleet is gone needs `--overdraft`, even if it has read everything.

**Test.** `TestNoSingleReadOutweighsTheFleet`.

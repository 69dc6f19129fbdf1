# A peer with a safe way to the vault handed an unchecked flip back to the fleet

**Showed.** Four peers had a hash and plain HTTP, and one of them ran on the vault's machine. A remote peer's one read had a flipped bit. The fleet was stopped, and went on without the hash.
The three remote peers let go of their unchecked pieces. The fourth kept its own, and served them: all four said done with that bit.

**Found by.** A tester of the core.

**Cause.** Whether a piece was [in doubt](../facts.md#pieces-in-doubt) went by this peer's way to the vault, as it is now. But others had read most of them, and the way may have changed.

**Fix.** A peer that reads once what it would otherwise read twice marks the job's record as exposed. It says so first on each link, and whoever hears that marks its own and says so too. The mark passes to a job that inherits unfinished work.
It travels as a `Sums` that has `More` and no list, which earlier builds take for a question.

**Cost.** In such a fleet a peer with a safe way also loses its unchecked pieces if the sum goes in mid-sync, unless it has `--read-twice never`.

**Test.** `TestAFlipThatReliedOnAHashIsKeptByNoPeerOnceThatIsGone` fails without the fix.

**Left.** State that an earlier build wrote has no mark, and is judged by this peer's way as before.
A flip in it is what is open of [unsummed-flip-spreads](unsummed-flip-spreads.md).

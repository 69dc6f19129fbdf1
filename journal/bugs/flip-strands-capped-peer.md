# A flipped bit stranded a peer that had used up `--max-reads`

**Showed.** One member of four read a damaged piece shortly before it reached its ceiling. The others finished and had the piece, but it waited for ever, and they stayed for it.

**Found by.** A model tester, on the promises. dea0d410 has it too.

**Cause.** A read that the seal or a quorum contradicts is repeated, and until then no copy of that piece is taken. The budget refused the second read.

**Fix.** A peer that cannot pay for that read does without it, and takes the fleet's copy. With no hash it goes on as if both reads had agreed, so it needs the votes of most of the roster.

**Test.** `TestAPeerThatCannotPayForASecondReadTakesTheFleetsCopy` failed before under all three rules.

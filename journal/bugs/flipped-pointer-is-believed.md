# One flipped bit in the pointer filed a release under another's name

**Showed.** The name `r2` arrived as `r3`, so an agent kept r2's data as `releases/r3`, and refused the true r3. A flip in the serial made it refuse every later pointer as older. e4c7020e shows both.

**Found by.** A model tester, on clients and connectors.

**Cause.** The pointer is the one object with no hash in its key, and one read of it went into lasting records. A publisher would also have written the damage back.

**Fix.** The pointer's `write` field now ends in a hash of all its fields. Readers and publishers accept a pointer that has its hash, or that came twice in a row.
A new field would have shut out older publishers, and to refuse a wrong hash would have shut out a pointer that was edited by hand. To read every pointer twice would have doubled the bill of a rollback.

**Cost.** A pointer that e4c7020e wrote costs each node a second read, until the next command writes a new one.

**Test.** `TestNoFlippedBitOfAPointerIsBelieved` in internal/repo.

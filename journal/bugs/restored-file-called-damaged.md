# A file that was put back was called damaged, and paid for again

**Showed.** A file of a finished copy was missing during one stopped run, and was then restored. `verify` said that all its
pieces differed, and `get` read them again.

**Found by.** A tester of operations, attacking the first fix of refusal-erases-receipt.

**Cause.** The run dropped the pieces from the journal, and their roots went with them.

**Fix.** The journal still has the older entries. For a job that has been published, the last root of each dropped piece
counts as its root, and whatever has it is taken up again, after hashing.

**Cost.** A resumed copy with dropped pieces has those read from the disk once more.

**Test.** `TestAFileThatIsPutBackIsKnownByItsBytes`. Before the fix `verify` failed in both cases.

# The second done of a late seal came with nothing called saved

**Showed.** A `get` that was done joined a late seal's job, and said `start` and `done` again with no `saved` between them. Whoever adds up
the ranges from `start` found none of 1,242 chunks. The copy was exact.

**Found by.** The check of the promises, in one fleet of 24.

**Cause.** The fix of late-seal-deletes-copy drops that job's `saved` events, since they are of a second copy that is thrown away.

**Fix.** Once the output itself has been read and found the same, one `saved` names all its chunks, just before that `done`.

**Cost.** None.

**Test.** `TestASecondDoneAlsoFollowsSavedForEveryChunk`, which failed before the fix.

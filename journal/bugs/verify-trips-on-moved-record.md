# `mete verify` failed with a raw error as the next `get` began

**Showed.** `stat …/job: no such file or directory`, of a sound copy, once in a check of the promises.

**Found by.** The tester of the promises.

**Cause.** A record was opened, and its size then taken by name. The next job moved it between the two. Had another taken its name, it would have been read to that one's size.

**Fix.** The size is that of the open file, for every file of the state.

**Cost.** None.

**Test.** `TestARecordIsReadWholeThoughItsNameGoesToAnother`, which fails without the fix.

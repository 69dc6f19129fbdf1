# One damaged download of a pointer or a list failed every later run

**Showed.** One bit flipped in the pointer, or in a list of checksums that the vault served. `get` then failed in every run, and an agent stayed on its release.

**Found by.** A model tester, at 6aa6a348. e4c7020e failed only once.

**Cause.** The download was kept in the state folder, and an ETag that proves the vault's bytes unchanged was taken to prove the download too.

**Fix.** A download becomes suspect when a look or a job fails, when a node waits after meeting another job, or at the next run if its answer had no length. A suspect one is downloaded again, by this run or the next. Once two downloads agree, they stand.

**Cost.** At most one more read of each version, in a sync that has gone wrong. A capped `get` with no room for that read keeps what it has.

**Test.** `TestAListThatWasDamagedOnItsWayIsReadAgainOnce`.

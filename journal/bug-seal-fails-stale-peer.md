# Under a seal, a peer behind a stale cache fails beside finished peers (open in part)

**Showed.** One of four members read other bytes under the current ETag. It blamed the seal and exited with 1. With only a SHA-256 it gets an exact copy from the others.

**Found by.** A model tester, on the core under faults. dea0d410 has it too.

**Cause.** Two reads that missed the seal ended the job.

**Fix.** If every file has a hash too, such a member reports the piece and waits for the fleet's copy. It blames the seal once k-f members have reported a misfit, or after a standstill of 30 s.
The others read a reported piece, so they either deliver it or report it too.

**Cost.** With hashes, a wrong seal is reported later: by up to a minute in a large fleet, or where too few members are running.

**Left.** With no hash the peer still fails at once. It sees the same if the file has changed under its ETag and the seal is stale. It would then say `done` with bytes that it has seen the vault contradict twice, on the seal's word alone.
And a standstill of the fleet can still end the wait too soon. That happened in one of 100 simulated nights that had a stale cache or a wrong seal. A later tester showed it with a member that started 50 s before the rest.
The holder of a seat also fails at once, since it hears no reports and would read its whole share twice meanwhile. So does a member whose hashes only the vault has. The failure is clear, and loses nothing.

**Test.** `TestAPeerBehindAStaleCacheFinishesUnderASealAndAHash` and `TestAWrongSealBesideAHashIsBlamedWithOrWithoutAFleet`. `TestAPeerBehindAStaleCacheFinishesUnderASeal` is expected to fail.

# Under a seal, a peer behind a stale cache fails beside finished peers (open)

**Showed.** One of four members read other bytes under the current ETag. It blamed the seal and exited with 1. With only a SHA-256 it gets an exact copy from the others.

**Found by.** A model tester, on the core under faults. dea0d410 has it too.

**Cause.** Two reads that miss the seal end the job.

**Left.** No mend was built. The proposed one takes the fleet's matching copy instead. But the peer sees the same if the file has changed under its ETag since the others read it. That mend would then say `done` with bytes that this very peer has seen the vault contradict twice.
The failure is clear and loses nothing, so it was kept.

**Test.** `TestAPeerBehindAStaleCacheFinishesUnderASeal` is expected to fail.

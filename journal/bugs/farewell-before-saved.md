# A peer said farewell before its copy was saved

**Showed.** One peer's syncs were slow. The others took its farewell and left, it was killed, and after its restart it waited for good.

**Found by.** An outside test of 0790001.

**Cause.** The farewell was signed three seconds after the core's `Complete`, which only asks for the sync. In the simulator a sync took no time.

**Fix.** The node answers `Complete` with `Published` once the copy is durable and in place, and the farewell waits for that. The simulator draws syncs of up to 30 s.

**Cost.** The fleet waits for its slowest disk.

**Test.** `TestAFarewellWaitsForTheDisk`, which fails if the farewell does not wait for `Published`.

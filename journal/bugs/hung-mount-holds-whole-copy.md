# A hung mount of the source kept a whole copy unpublished

**Found by** a model tester, on other tools' public bug reports.

**How it showed.** One peer's mount froze in mid-sync. It got every piece from the others, but stood at 100% without a
word, and they stayed for it.

**Cause.** Publishing cancels the reads in flight, and waits for them to end. A read of a path ignored its context, and
nothing ends a system call on such a mount.

**Fix.** A path makes its calls on goroutines that the caller can leave behind, and reads into a buffer of its own.
Their number is bounded, as each holds a thread. An abandoned read stays on the bill. `Peek` and `Stat` have no watchdog
above them, so they give up after a minute, doubled each time, and an agent says why. `List` ends only with its context.
The process may still be unable to exit until the mount answers.

**Test.** `TestAHungMountHoldsUpNoCaller` and `TestEveryCallOfAPathEndsWithItsContext` in internal/source/folder.

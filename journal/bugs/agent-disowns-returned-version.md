# An agent disowned a version that had been away

**Showed.** The version's folder was away during one stopped run. Once it was back, its unchanged file was read again, and
the folder set aside.

**Found by.** A tester of operations, attacking the first fix of refusal-erases-receipt.

**Cause.** A version with no folder passed for unfinished, so the next one took its record and receipt in.

**Fix.** A version that has been published keeps its state until it is pruned, and is a donor meanwhile.

**Cost.** None. If it comes back only after the next switch, it is still set aside.

**Test.** `TestAnAgentsVersionThatWasAwayIsKnownWhenItComesBack`. Before the fix a new job read 400 of 400 chunks again.

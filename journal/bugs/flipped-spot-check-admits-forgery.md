# A flipped spot check let one liar forge a file

**Showed.** A peer convicted two honest ones by flipped bits, and then took a forgery on one vote.

**Found by.** A model tester, on the core where peers may lie.

**Cause.** Each convict lowered every quorum.

**Fix.** [The rule](../one-read-one-vote.md) that a quorum counts voters alone.

**Cost.** A night of forgers costs twice as much among 100 peers, and [seven times](../cost-of-the-fixes.md) among 800.

**Test.** `TestNoSingleReadOutweighsTheFleet`.

**The tester's script was corrected.** Its liar is the real program behind a vault that gives it other bytes, and the script waited for that peer's `done`. Such a peer now rightly never says done, so the script waits until it has saved everything.
With that change it still shows the forgery on dea0d410. On the mended build it holds, as does its control.

```diff
-        if not until(lambda: others[-1].said("done"), 15):
+        if not until(lambda: sum(end - first for e in others[-1].said("saved") for first, end in e["ranges"]) > 3000, 15):
```

# A flipped spot check let one liar forge a file

**Showed.** A peer convicted two honest ones by flipped bits, and then took a forgery on one vote.

**Found by.** A model tester, on the core where peers may lie.

**Cause.** Each convict lowered every quorum.

**Fix.** [The rule](one-read-one-vote.md) that a quorum counts voters alone. The script that showed this on real peers could not set up its night on the mended build, so only the simulator confirms the fix.

**Cost.** A night of forgers costs up to twice as much.

**Test.** `TestNoSingleReadOutweighsTheFleet`.

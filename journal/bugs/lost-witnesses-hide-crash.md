# `mete status` forgot a crashed node once those that knew it had crashed too

**Showed.** A node crashed. The others were then killed one at a time, and came back with empty disks. `mete status` counted none as down.

**Found by.** A model tester, by reading.

**Cause.** Only the four nodes that a node introduces itself to knew of it, and they handed that on only when they left in order.

**Fix.** A node also [hands its roll on while it runs](../rolls-that-outlast-crashes.md).

**A limit.** If all the nodes that know of it lose their disks within about ten minutes, nothing is left that shows it ever ran. Where members may lie, those are the four that it introduced itself to, and the time has no bound.

**Test.** `TestACrashedNodeStaysDownWhileAllThatKnewItCrashInTurn`, which failed before. `TestACrashedNodeStaysDownWhenAllThatKnowItAreLostTogether` is expected to fail.

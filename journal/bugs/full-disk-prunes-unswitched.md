# A full disk had a version pruned that the next had yet to inherit from

**Showed.** An agent with `--keep 1` died between finishing a version and switching to it. It started again on a full disk, with a newer release out, and read that version's saved chunks again. 0790001 did not.

**Found by.** The [check of the promises](../promises-checked.md), in seed 293050029.

**Cause.** A sync that finds the disk full prunes, since `--keep` may have been lowered. That took the finished version which `current` had never led to, though the new one had taken nothing from it yet.

**Fix.** A version that is newer than the one in use stays until the working one has inherited.

**Cost.** If the disk is too full even for that, the agent waits for room, where it used to make some and pay again. A tester saw that with no byte free, also where there was nothing to inherit; 100 kB ended it. With `--keep 2` it always waited.

**Test.** `TestAVersionThatWasNeverSwitchedToStaysUntilItIsInheritedFrom` fails without the fix. On a real full disk the agent now reads only the two bytes that are new.

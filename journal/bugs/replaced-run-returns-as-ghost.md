# A crashed node that had been replaced came back as down when its successor left

**Showed.** Three followers were killed, and returned with empty disks at the same addresses. After their successors had got SIGTERM, `status --wait` exited with 3 and named the crashed runs. e4c7020e did not do that.

**Found by.** A model tester.

**Cause.** The successor's entry on the rolls was the only proof of the replacement, and its goodbye deleted that entry. It draws its own holders, so some holders of the crashed run had never heard of it.

**Fix.** A goodbye marks the run's entry as left, and the entry keeps its seat and the time at which the run was last heard from. Where members may lie, `mete status` believes in a successor that it has not met if more members have it than may lie.
The goodbye's own time would not do: a folder that has moved may say goodbye after a third run has taken the seat and crashed.

**Cost.** A roll has one more entry for each seat that was given up in the last 25 hours, and a line of a roll has the new field `left`.

**Limit.** A run has four holders. So if four or more members may lie, a new `mete status` still shows the crashed run once its successor has left. That errs towards down.

**Test.** `TestAReplacedRunStaysReplacedWhenItsSuccessorLeaves`, and a new row of `TestALiarsRollAffectsOnlyTheLiar`.

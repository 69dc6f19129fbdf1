# With no room for a second copy, a new roster made finished gets leave a late member

**Found by** a model tester, on the core under faults.

**How it showed.** Two finished members stayed for a third, and a fourth was added. Both exited with 0, and the other two
waited for ever.

**Cause.** After `done`, a `get` serves any later job from a second copy, and gave up if that did not fit.

**Fix.** It then makes that copy of hard links. The store never writes through one. A late seal takes the same path.

**Cost.** The links move the files' change times, so the next run hashes them again. On a disk with no hard links, or
with no room even for a record, the `get` still warns and leaves.

**Test.** `get-tight-roster.txtar`.

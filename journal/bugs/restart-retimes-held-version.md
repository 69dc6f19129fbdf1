# A restart gave new times to a held version

**Showed.** The same bytes were uploaded again, and a restarted agent set the new times in a version that a job held.

**Found by.** A model tester.

**Cause.** The store knew nothing of holds.

**Fix.** Times are set in a published version only under the exclusive lock. A held version gets them when its job next starts or repairs it.

**Test.** `TestAHeldVersionKeepsItsTimes`.

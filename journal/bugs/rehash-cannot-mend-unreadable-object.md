# `--rehash` could not mend an object that the store refuses

**Showed.** MinIO answers 503 for a rotten object, and the repair gave up.

**Found by.** A model tester.

**Cause.** Only wrong bytes counted as damage.

**Fix.** An object that fails again and again, while the store answers a listing at once, is damaged. See [one client for readers and writers](../one-client.md).

**Test.** `TestARepairUsesNothingThatItCouldNotRead`.

# A peer that had run out of descriptors exited with 1 after done

**Showed.** In one of 34 fleets under faults, a peer that had met a failed open said `done`, held an exact copy, and exited with 1.

**Found by.** The check of the promises, on the first form of the mends.

**Cause.** We did not have that run's record, but found this way to it. When a piece could not be opened for a neighbour, the core was told
that it might be gone, and no longer called the copy complete. A signal that came before the second look had succeeded found it so.

**Fix.** An error that says nothing of the data is not reported to the core. And the exit status, like the end of `--linger`, goes by
whether anything has spoken against the copy, not by whether a look is under way.

**Cost.** None.

**Test.** `TestAnErrorAfterDoneDoesNotFailTheRun` fails without the fix, with "stopped before it was done".

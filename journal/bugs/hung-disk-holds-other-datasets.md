# A disk that hung held up the datasets on a sound one

**Showed.** The disk of 24 datasets was frozen while they waited for their turns. A release of 14 bytes on another disk had not arrived after 150 s. e4c7020e had no such wait.

**Found by.** A model tester, on clients and connectors.

**Cause.** The stuck syncs filled [the budget of memory](../process-limits.md), and the one further sync of each minute was another on that disk.

**Fix.** One sync already counted for at most half of the budget. Now all the syncs of another disk do too. Two disks that hang can still fill it.

**Cost.** With datasets on several disks, the syncs at work may take half as much again, which is 16 MiB.

**Test.** `TestADiskThatHangsHoldsUpNoSyncOnAnother` in internal/turns.

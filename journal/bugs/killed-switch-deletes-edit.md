# A kill just after the switch made the rerun delete a user's edited file

**Showed.** A user had edited a file of the copy. The next version's `get` was killed just after it had exchanged the two trees. The same command then exited with 0, and the edit was nowhere.
If the copy was write-protected and mete was not root, every rerun failed instead. 0790001 set the file aside.

**Found by.** A tester of operations.

**Cause.** In that moment the older copy is where the job's own files were. The handover ran before the store had finished the move, and took it for
[a restored stage](restore-publishes-partial-file.md). The store's tests of crashes did not go through the handover.

**Fix.** A move that was cut short is finished, or taken back, before the handover looks at the job (`store.FinishPublish`).

**Cost.** One `lstat` at the start.

**Test.** `TestARerunAfterAKillAtAnyStepOfPublishingKeepsAUsersEdit`, which fails without the fix.

# A second publisher shut the repository's owner out

**Showed.** Where access lists let two users publish, the owner could not read the colleague's pointer, or write in the colleague's folders. No release had this bug.

**Found by.** A model tester.

**Cause.** New files and folders got the pointer's list, in which the owner has rights only as the owner.

**Fix.** The list names the owner and the group that it cannot keep, and a new folder is open to the writers of the folder above. See [access was widened as a side effect](../access-as-a-side-effect.md).

**Test.** `TestTwoPublishersTakeTurns`.

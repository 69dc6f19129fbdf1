# A member of a repository's group shut its owner out

**Showed.** The owner of a repository was not in the group that shared it. Once a member had published, the owner could not read the pointer, or write in the new folders.

**Found by.** A model, from reading the code.

**Cause.** The owner was named in a new file's access list only if the pointer had such a list already.

**Fix.** The owner is also named unless known to be in the group, if the disk keeps access lists.

**Cost.** A repository whose owner this machine cannot look up gets access lists that it may not need.

**Test.** `TestTwoPublishersTakeTurns`.

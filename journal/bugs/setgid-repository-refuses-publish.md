# A publisher outside the group of a setgid repository could not publish

**Showed.** `publish` said that it could not give new files their group, and left folders without the setgid bit. No release had this bug.

**Found by.** A model tester.

**Cause.** New folders were made private and then opened by `chmod`, which clears the bit if the user is not in the group.

**Fix.** Such a folder has its mode and access list from `mkdir`, and `SetAccess` does not set them again. See [access was widened as a side effect](../access-as-a-side-effect.md).

**Test.** `TestAUserOutsideASetgidFoldersGroupGivesNewObjectsThatGroup`.

# `publish` gave a file to a user whom its access list denied

**Showed.** A file of mode 644 whose list denied one user went into a repository that this user could read.

**Found by.** A review of the guard.

**Cause.** Only entries whose mode shut somebody out were asked for their lists.

**Fix.** Every file and folder is asked, once and in parallel. See [access was widened as a side effect](../access-as-a-side-effect.md).

**Test.** `TestAnAccessListCanCloseDataWhoseModeIsOpen`.

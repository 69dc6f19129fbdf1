# A revoked default ACL came back in a new folder

**Showed.** The operator gave a folder a default ACL with `setfacl -R`, and later removed it with `setfacl -R -b`. A subfolder that a later release added got the revoked ACL, so that user could write what a hook made there.

**Found by.** A model tester.

**Cause.** A rule for a tree was revised only if four entries had changed in that setting. Files have no default ACL, and the tree had fewer than four folders.

**Fix.** Where a rule for a tree gives a default ACL, it is revised as soon as a folder and all the folders below it agree on another, however few they are. A new folder on the disk would take its parent's list too.

**Cost.** None.

**Test.** `TestARevokedDefaultListReachesNoLaterFolder`.

# `stage --credentials FILE` dropped `AWS_PROFILE`

**Showed.** Every host signed with the file's default profile, and that account paid.

**Found by.** A model tester, on `mete stage`.

**Cause.** The variable was not among those that are sent.

**Fix.** It is sent whenever the file is, set or not. So are the region and the endpoint that the profile has in the operator's AWS config file.

**Cost.** None.

**Test.** The three rows on profiles of `TestAHostAsksTheStoreAsTheOperatorWould`, which fail without the fix.

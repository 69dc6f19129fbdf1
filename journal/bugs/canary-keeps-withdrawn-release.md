# A canary stayed on a withdrawn release

**Showed.** A canary was down during a rollback, rejected the next roll-out, and went on showing a release that the pointer no longer named.

**Found by.** A model tester.

**Cause.** The current release was withheld from every canary that showed any version.

**Fix.** It is withheld only from a node that has switched to the roll-out's release.

**Test.** `TestACanaryThatMissedARollbackAndRejectsTheRolloutShowsTheCurrentRelease`.

# A relaunch that `stage` had ordered counted against the host

**Found by** a model tester, on the operator's tools.

**How it showed.** A host whose first two logins had failed was given up when another was lost before its hold, so the
command never ran.

**Cause.** Every end of a session used up one of the host's three launches.

**Fix.** A session that the coordinator has ended uses up none.

**Test.** `TestAHostThatIsLostBeforeItHoldsItsCopyIsLaunchedAgain`, whose third host has no launch to spare.

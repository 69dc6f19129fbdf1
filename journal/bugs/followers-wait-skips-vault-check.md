# With a follower's settings, nobody checked the vault

**Showed.** `--wait` exited with 0 on the old release.

**Found by.** A model tester, on the operator's tools.

**Cause.** Only a member's own key could ask for a check, and none was required.

**Fix.** Any admitted caller may ask where nobody lies. Otherwise a viewer, or a follower at its own agent, may ask at a limited rate.

**Cost.** Among liars, a viewer's wait costs a listing for each member that may lie, and one more.

**Test.** `TestWaitSucceedsOnlyOnceEveryAgentShowsTheLatestRelease`.

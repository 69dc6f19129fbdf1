# `--tolerate` passed the old release

**Showed.** `--wait --tolerate 1` exited with 0 while no agent had the new release.

**Found by.** A model tester, on the operator's tools.

**Cause.** The one agent that was checking the vault was tolerated as a straggler.

**Fix.** Success needs an agent that has checked and is done. One that fails or goes is replaced.

**Cost.** A wait takes at least two refreshes.

**Test.** `TestWaitSucceedsOnlyOnceEveryAgentShowsTheLatestRelease`.

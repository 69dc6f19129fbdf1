# A stuck follower dropped out of status

**Showed.** After two missed releases it was no longer shown, and `--wait` exited with 0.

**Found by.** A model tester, on the operator's tools.

**Cause.** Followers were known only through the links of the last two jobs.

**Fix.** Every follower introduces itself for as long as it runs. Agents save their directory.

**Cost.** Four calls every two minutes for each follower, and more at its start.

**Test.** `TestWaitSucceedsOnlyOnceEveryAgentShowsTheLatestRelease`.

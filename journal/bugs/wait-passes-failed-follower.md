# `status --wait` passed over a follower whose dataset could not start

**Found by** a model tester, on the operator's tools.

**How it showed.** A follower's agent had two datasets, and one lacked its credentials. `--wait` exited with 0 while that one showed the old release. dea0d410 has it too.

**Cause.** Only a dataset that was running introduced itself, so no member named the follower.

**Fix.** It goes on introducing itself while it waits for the next try.

**Test.** `TestWaitPassesNoFollowerWhoseDatasetCannotStart` in internal/fleettest, which failed before.

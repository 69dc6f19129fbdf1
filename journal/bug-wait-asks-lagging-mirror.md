# `status --wait` believed one agent on a lagging mirror

**Found by** a model tester, on the operator's tools.

**How it showed.** Four agents of six read a mirror that was eight seconds behind. Straight after a release, `--wait` exited with 0, and no agent had it.

**Cause.** One agent, picked at random, checked the vault for all.

**Fix.** Reports carry a short hash of the agent's URLs, and one agent checks for each.

**Still open** under `--faults byzantine` with an agent's key. Other agents refuse to check for that key, or a liar could have them list the vault without end. The test's second case is expected to fail.
Mirrors behind one URL, and local manifests at one path, count as one.

**Test.** `TestWaitHasEachMirrorChecked` in internal/fleettest, which failed before.

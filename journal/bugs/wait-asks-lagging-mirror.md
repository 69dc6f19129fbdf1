# `status --wait` believed one agent on a lagging mirror

**Found by** a model tester, on the operator's tools.

**How it showed.** Four agents of six read a mirror that was eight seconds behind. Straight after a release, `--wait` exited with 0, and no agent had it.

**Cause.** One agent, picked at random, checked the vault for all.

**Fix.** Reports carry a short hash of the agent's URLs, and one agent checks for each.

That left `--faults byzantine` with an agent's key, since other agents refused to check for that key. It also let one member, which might lie, check a mirror for a viewer.

**Second fix.** `status/checks.go` has one rule for the vault as a whole and for each mirror: an honest agent must be among those that check. That is the operator's own,
or one of more members than may lie, or else every agent that reads the mirror. Agents now check for any admitted node, from an allowance of three and then one in ten minutes.
It is apart from the viewers' allowance, so liars cannot starve those. They can use it up, which delays a wait but never makes it succeed.

Refusing such a wait outright was simpler, but a fleet with mirrors and no certificate authority could then never have waited.

**Limit.** Mirrors behind one URL, and local manifests at one path, count as one, since no agent can tell them apart.

**Tests.** `TestWaitHasEachMirrorChecked` in internal/fleettest, and `TestAWaitNeedsAnHonestCheckOfEachMirror` in internal/status.

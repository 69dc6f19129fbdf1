# A denied marker ended a fresh agent

**Found by** a model tester, on the cloud connectors.

**How it showed.** An agent that might get objects but not list them started during an upload, and exited, blaming its
credentials.

**Cause.** S3 answers such a reader with 403 for a missing key. Only 404 counted as a missing marker.

**Fix.** Under a manifest that names the release, a 403 does too ([rule 2](../whole-releases.md)). So an agent with a local
seal, a marker and wrong keys now waits, where it used to exit.

**Test.** `TestAFreshAgentWaitsForAMarkerThatIsDenied` in internal/fleettest.

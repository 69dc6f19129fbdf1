# A member that had come back as a neighbour still counted as gone

**Showed.** A member came an hour late, and had its copy in two seconds. A neighbour then left without its word, as if its port had refused all along. No copy was lost.

**Found by.** The simulator, once it [began the wait anew](../roll-call.md) for a member that picks up.

**Cause.** Only a visit ended a member's run of refusals. A link of the swarm did not, so for up to 30 s a running member could count as absent.

**Fix.** Every new link does.

**Cost.** None.

**Test.** `TestAFleetThatHadWorkWaitsWhateverLiarsReplay` fails without the fix.

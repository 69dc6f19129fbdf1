# A key that had been removed could still forge a running node's copy

**Found by** a model tester of admission, as a lead from reading the code.

**How it showed.** Under `--liars 0` a member's key was stolen, and the operator replaced it in mid-sync. The thief could no longer call the nodes that had
the new roster. But a follower with the old roster passed on its claims, and a follower with the new one said done with the thief's bytes.

**Cause.** Admission follows the latest roster, but signatures were checked against the roster with which the job began.

**Fix.** Every signature is checked in one place, which now also asks the latest roster, until the node's copy is complete.
Honest neighbours may pass on that key's older claims, and are then hung up on. So a `get` that has refused a signature moves to the new roster at once, as an agent does within a minute.
At first every unfinished `get` moved, which would have taken followers [out of the only job that they could finish](new-roster-strands-last-followers.md).
What the key settled before its removal stays, since it was a member then.

**Cost.** Such a `get` waits until enough of its fleet has the new roster too. Jobs with no signed claims are as before.

**Test.** `TestARetiredKeyForgesNothingThroughAFollower` in internal/fleettest. Its case for `get` ended in a wrong copy before the fix. That for `agent` passed.

# A finished get moved to the united job after its output had been moved or edited

**Found by** a model tester. A part is still open.

**How it showed.** A follower on a mirror with other mtimes called during a sync, and was stopped. The members said `done`, and the user moved their outputs.
They then started the united job, bought the dataset again, and exited with 1. In a test where only some members had met the follower, those waited without end for the others, which had left.

**Cause.** A `get` that has met such a reader moves to the united job when it would otherwise leave. It serves that job from a second copy, which it fills from the output, and it fetches whatever the output lacks.

**Fix.** A `get` whose output is no longer there leaves instead.

**Cost.** Such a node no longer stays for the lone reader of another mirror. If every output is moved before that reader has come to the united job, it can be left waiting, as it was in e4c7020e.

**Open.** A `get` whose output was edited after `done` still moves. It buys the edited pieces and exits with 1, or waits if too many members have left. The user's files are not touched.
A node also still moves, whatever has become of its output, if the reader is alive and moves first. The whole mend is for a second copy to serve only what it can borrow.

**Tests,** in internal/fleettest: `TestAFinishedGetWhoseOutputHasMovedJoinsNoUnitedJob`, and `TestAFinishedGetWhoseOutputWasEditedJoinsNoUnitedJob`, which is expected to fail.

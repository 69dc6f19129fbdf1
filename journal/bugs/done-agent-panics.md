# An agent that was done panicked when its disk filled, and systemd left it down

**Showed.** It logged `the sync failed err=<nil>`, and died of a nil dereference with status 2.

**Found by.** An outside test of 0790001.

**Cause.** A node that had stopped for an error returned nil if its copy was complete, and the agent counted on an error. The unit did not
restart after status 2, which is bad usage but also Go's status for a panic.

**Fix.** A node that was to stay for ever returns what stopped it. The unit restarts after any status.

**Cost.** An agent with a mistake in its settings is restarted every ten seconds, and logs it each time.

**Test.** `TestANodeThatWasToStaySaysWhatStoppedIt` fails with the fix taken out, and `TestTheUnitRestartsAnAgentWhateverItsStatus` on
0790001. systemd itself was not run.

# A child that was being started kept an output's lock

**Found by** a model, in two failures of tests on a busy machine.

**How it showed.** An agent that restarted within one process was told that its folder was in use. Other tests were running `tar` and `cp`.

**Cause,** by inference. A lock ended only with the last descriptor of its file, and a child has them all until it calls `exec`.

**Fix.** The lock is released before its file is closed.

**Test.** `TestALockEndsThoughAStartingChildHasItsFile`.

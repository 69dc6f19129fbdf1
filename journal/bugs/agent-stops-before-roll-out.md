# An agent that had taken the current release never went on to that of the roll-out

**Showed.** On a busy machine, in about one run of eight, a restarted canary switched to the current release and then did nothing.

**Found by.** A model tester's check of canary-keeps-withdrawn-release, when it was run under load.

**Cause.** The agent woke its main loop before it recorded that it needed a look. The loop could then answer the request by a check of the pointer, which had not moved.

**Fix.** The need is recorded first.

**Test.** `TestALookIsNeededBeforeTheMainLoopHearsOfIt`.

# A `get` with no read left for a late seal failed, where it should wait

**Showed.** A peer was waiting at `--max-reads` when a seal came. Restarted, it exited 1 each time. The outside check of the promises called that a failure with no cause, in 2 of 21 fleets that were given a seal and a ceiling.

**Found by.** A developer, while tracing [rerun-at-ceiling-fails](rerun-at-ceiling-fails.md).

**Cause.** The flag says that a peer waits at its ceiling, but [a seal's trailer and table](seal-table-passes-max-reads.md) are read before there is a job to wait in.

**Fix.** `get` says `waiting`, and then does as any peer that waits: it gives way to the next run, and ends if the data is replaced. An agent waited already.

**Cost.** A script no longer gets status 1 at once. Like a peer that was never restarted, this one does not meet the sealed job until its ceiling is raised.

**Test.** `TestAGetThatCannotPayForASealWaits` fails without the fix.

# `mete sync` did not wake an agent whose sync had failed

**Showed.** A release failed on a full disk. The operator made room and ran `mete sync`. The agent logged that nothing had changed, and kept the old release until its wait was over, up to an hour later.

**Found by.** A tester of operations.

**Cause.** The wait between tries heard no order.

**Fix.** If a look that the agent's own operator asked for finds the same version, the wait ends.

**Cost.** One more try for each order. A try after a failed checksum, or on a disk that loses pieces, may cost a share, so those waits stand.
The order is not passed on, since a liar could then have others try without end: give it to each agent that failed.

**Test.** `TestAnOrderToLookEndsTheWaitAfterAFailedSync`, which fails without the fix.

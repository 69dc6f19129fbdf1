# The advised `--overdraft` was too small once a read had been retried

**Showed.** The vault cut off 2% of chunks. A lone peer advised `--overdraft 4000`, stopped short with that, and advised 4225.

**Found by.** A tester of the core, beside [advised-overdraft-too-small](advised-overdraft-too-small.md).

**Cause.** Within a run the core counts each piece once. The next run begins with the count on the disk, which has the retries.

**Fix.** Each tick tells the core that count, and the advice starts from it. Nothing else goes by it.

**Cost.** None.

**Test.** `TestTheAdvisedOverdraftAllowsForRetries` fails without the fix.

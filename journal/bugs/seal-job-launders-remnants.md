# A seal job in between vouched for chunks that it had only borrowed

**Showed.** In a test: a job with `--trust-orders` is stopped. A seal comes, with larger pieces, and that job is stopped too. A third has neither the seal nor the flag. It refuses all that the first had settled, yet takes half a piece of it from the second, and would sign that as its own read.

**Found by.** A tester of the core, by reading.

**Cause.** A seal job believes chunks that do not fill a piece, since its table will judge the whole. It has no votes of its own, so any later job believed it in turn.

**Fix.** A job that signs takes nothing that a seal job borrowed, unless the table has borne it out. It may still take that from the job that it came from.

**Cost.** If a seal is taken away in mid-sync, such a piece may be read again: the part that the seal job read, and the rest if the first job's file is gone.

**Test.** `TestASealJobInBetweenDoesNotVouchForChunksThatItOnlyBorrowed` fails without the fix.

# The `cost` event left out the answers that mete gave up

**Showed.** A node whose answers took 9 s logged a cost of 0 chunks, where the vault's meter had 18.

**Found by** a model tester, at e4c7020e.

**Cause.** The count had only the bytes that mete read. An answer to a repeated or called-off request is dropped unread.

**Fix.** A range counts in full once mete gives it up, if its request was sent. The job's own count could not take this one's place, since it lacks the reads outside a job, and has those of earlier runs.

**Cost.** If the vault drops such a request unserved, `cost` is above the meter.

The outside check of the promises had found `cost` 3% under the meter at e4c7020e, with seed 577806019. It held in one replay after the fix.

**Test.** `TestTheCostHasTheAnswersThatAreGivenUp`.

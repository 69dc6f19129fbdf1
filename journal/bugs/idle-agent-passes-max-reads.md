# An idle agent paid for a chunk at every check where the vault refuses HEAD

**Showed.** The bill of a file of 100 chunks grew by one in each `--every`, past `--max-reads`.

**Found by.** A model tester, on what the manual admitted.

**Cause.** The check asked for the first byte, with no condition.

**Fix.** Once the process has had one answer, it sends `If-None-Match`. A 304 from the same place stands for that answer, and is not billed.

**Cost.** The first check of each process still costs a chunk. So does every check on a server that ignores the condition, where only a read can show a change.

**Test.** `TestAnIdleAgentPaysNothingWhereHeadIsRefused`.

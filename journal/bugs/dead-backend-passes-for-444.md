# With `--skip-unfit-seal`, one dead backend of two passed for a denial

**Showed.** A round-robin balancer had one dead backend, and the live one kept no connection open. A hidden file that a good seal named counted as denied, and `get` exited with 1.

**Found by.** A tester of [hang-up-on-dot-names-hangs](hang-up-on-dot-names-hangs.md), whose fix caused it.

**Cause.** The proof of a denial was a hang-up on the name and an answer for the top, three times over. Two backends that take turns give just that.

**Fix.** The name must be hung up on once, then twice, three and four times in a row, with an answer for the top after each run.

**Cost.** 14 requests for each name that is denied so, where it was six. If half of all connections are cut at random, one attempt in 16,000 still passes for a denial, where it was one in 64. All this is only under the flag.

**Test.** `TestADeadBackendDeniesNothing`, which fails without the fix.

**Rejected.** Letting no hang-up deny a name that a seal gave. The seal itself would still have passed for denied, and the copy gone without it.

# An idle run under a weaker declaration makes the next stricter one buy the copy again

**Showed.** Five peers settled a file of 800 chunks by quorums, ran once under `--faults crash`, and then under `--faults byzantine` again. They bought about 900 saved chunks.

**Found by.** A model tester, on the bill.

**Cause.** The older record goes when the weaker job publishes, and a copy is judged by its own job's declaration.

**Left.** No mend was tried. A job that took nothing from peers could keep its base's declaration on record, but each later repair from a peer would have to withdraw that first.
A slip there would let a forgery pass for settled, where this bug costs only reads.

**Test.** `TestAnIdleRunUnderTheCrashRuleKeepsACopyTrusted` is expected to fail.

**Mended in full** by [the log of facts](../facts.md). The facts of the quorums outlive the weaker job, and its own repairs have facts of their own. The tests that were expected to fail now pass.

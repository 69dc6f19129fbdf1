# A dataset that could not start was shown as left

**Showed.** No alert fired, though every try failed.

**Found by.** A model tester, on the operator's tools.

**Cause.** Its place at the port was closed between tries.

**Fix.** It keeps that place while the process runs. An agent that stops answering is silent, never left.

**Cost.** None.

**Test.** `TestStatusShowsADatasetThatCannotStartAsFailed`.

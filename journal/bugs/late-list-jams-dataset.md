# A dataset whose list was missing at the agent's start never synced

**Found by** a model that followed up a lead. A model tester found the faults of the first fix.

**How it showed.** One of an agent's datasets lacked its local `--checksums` or `--files-from`. The log promised to try again, but
repeated the error after the list had come.

**Cause.** The lists were loaded once, since they may be pipes, and the error was kept.

**First fix.** A file that was missing was looked for again. But checksums that were then seen empty jammed as before. Worse, half of
a `--files-from` was taken for good, and the agent switched to two files of six. No release has that.

**Fix.** Checksums are tried again after any error, unless they are a pipe. For `--files-from` the first fix is undone, since nothing shows that such a
list is whole. Its error now says to restart the agent.

**Test.** `TestADatasetStartsOnceItsMissingListHasCome`, `TestADatasetTakesNoListOfFilesThatMayBeHalfWritten`.

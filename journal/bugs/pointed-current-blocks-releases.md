# A `current` that led to the operator's own folder blocked every later release

**Found by** a model tester, on the operator's tools. Release dea0d410 has it too.

**How it showed.** After `ln -sfn ../known-good current`, the next release failed with "won't replace", and the agent exited at its next start.

**Cause.** The agent refused to replace any link whose target was not named like a version.

**Fix.** Where its history shows that it has had its own link there, any link is [a rollback](restart-undoes-rollback-to-backup.md), which
the next release ends. A file or a folder is still refused, and so is a link in a folder that has no such history.

**Test.** `TestARollbackToAFolderElsewhereStandsUntilTheNextRelease`, which failed before.

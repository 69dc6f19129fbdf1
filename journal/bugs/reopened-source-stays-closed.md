# What the source closed for one sync stayed closed in the copy

**Found by** a model tester, on the fixes for modes, at 70d0f483. Release dea0d410 does not have it.

**How it showed.** With `--seal` on a path, a folder went from 755 to 700 and back. Or, for an agent with `--files-from-checksums`,
a file went from 644 to 600 and back. The copy kept 700 or 600 until a release changed bytes.

**Cause.** The source named only folders that were narrower than the seal, so the reopened one was never visited.
`store.FilesFit` took a narrower file for fitting, so the agent kept the old version.

**Fix.** The source names each folder whose mode it knows. An entry that is owed bits which the source now gives does not fit, by
[one rule](../rules-for-modes-and-rollbacks.md) for files and folders. So a file also follows its mode under `--ignore-etags`, where the job stays
the same. A running agent counts these modes when it compares two listings.

**Tests.** `TestASealedFolderOpensWhenTheSourceOpensItAgain`, `TestAListedFileOpensWhenTheSourceOpensItAgain` and `TestAFileFollowsItsModeThoughTheJobIsTheSame`.

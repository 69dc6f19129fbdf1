# What the source closes for one sync can stay closed in the copy

**Open.** Found by a model tester, on the fixes for modes, at 70d0f483. Release dea0d410 does not have it.

**How it shows.** With `--seal` on a path, a folder goes from 755 to 700 and back. Or, for an agent with `--files-from-checksums`,
a file goes from 644 to 600 and back. The copy keeps 700 or 600 until a release changes bytes, and other users are locked out meanwhile.

**Cause.** `source.ClosedFolders` names only folders that are narrower than the seal, so `refitFolders` never visits the reopened one.
`store.FilesFit` takes a narrower file for fitting, so the agent keeps the old version.

**A possible fix,** not tried. Visit every folder that has withheld bits, and let no file fit that is owed bits which the source now gives.

**Tests.** `TestASealedFolderOpensWhenTheSourceOpensItAgain` and `TestAListedFileOpensWhenTheSourceOpensItAgain` in internal/fleettest, marked as known.

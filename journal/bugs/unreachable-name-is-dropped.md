# A name that a mount listed but could not look up was deleted from the copy

**Found by** a model tester, on other tools' public bug reports.

**How it showed.** On sshfs, `get` said done without a file that the source's folder listed.

**Cause.** `folder.Root.each` took every "not found" from `fstatat` for a file that had just been removed.

**Fix.** It opens the folder again, and takes the name for gone only if that no longer lists it. Rewinding the open
folder was tried first, and does not work on sshfs.

**Test.** `TestANameThatIsListedAndNotFoundIsNotGone` in internal/source/folder.

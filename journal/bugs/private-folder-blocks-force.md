# Another user's private folder in the copy stopped every later version, even with `--force`

**Showed.** Each `get` of a new version ended with "permission denied", and mete's user could neither read nor remove the folder. 0790001 had it too.

**Found by.** A tester of operations.

**Cause.** The check before a replacement looks for mounts in every folder, and took a denial for fatal.

**Fix.** Where foreign things are no obstacle, the check passes over what it may not look into. The sweep cannot enter that either, and sets it aside whole, also under `--delete-foreign`.
If the folder is one of the dataset's own, the modes in it cannot be handed on, so what takes their place is open to its owner alone. Without the flag, the error names it.

**Cost.** A mount inside such a folder is not refused, but set aside with it, still mounted. Files that became private stay so until somebody opens them.

**Test.** `TestForceSetsAsideAFolderThatCannotBeLookedInto` and `TestWhatReplacesAFileInAClosedFolderIsPrivate` fail without the fix.

**Second fix.** If the output itself was such a folder, `--force` bought everything, and then could not move it (force-buys-for-closed-output, found by a tester of the store). That is refused before any read again.
`TestForceIsRefusedAtOnceIfTheOutputItselfCannotBeLookedInto` fails without that.

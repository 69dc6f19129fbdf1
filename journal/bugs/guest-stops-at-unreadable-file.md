# A file that this user may not read stopped every new seed on unchanged data

**Showed.** mete was not root, and one file of its finished copy had become root's, with mode 0600. Each `get` under a new seed exited with
"permission denied", until the vault changed.

**Found by.** A tester of the handover. In 0790001 a new seed was the way out.

**Cause.** The fix of unreadable-file-blocks-new-version covers a job that inherits. A new seed alone now opens the old store as its guest.

**Fix.** A copy with such a file takes no guest. The new job inherits the rest, with a warning, and fetches that file.

**Cost.** Each file is opened once more under a new seed, and in this case the tree is replaced.

**Test.** `TestACopyWithAFileThatMayNotBeOpenedTakesNoGuest`, which failed before the fix.

**Left.** The very same job still stops with that error, as in 0790001: a file that is denied for a moment must not be paid for again
(open-error-drops-saved). And `get` replaces no output with a folder that it may not list.
Neither breaks a promise: nothing is lost, and the same command resumes once the file can be read.

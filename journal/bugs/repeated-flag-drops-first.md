# A second `--files-from`, `--checksums` or `--hosts` silently replaced the first

**Showed.** The first list's files were deleted from the copy, its hashes went unchecked, or its hosts were skipped. The exit code was 0.

**Found by.** A model tester, on the clients and connectors, at e4c7020e.

**Cause.** A flag with one value keeps the last that it is given.

**Fix.** A flag that names a list or a check refuses a second, different value. Other flags, such as `--timeout`, can still be overridden by a later one, as scripts expect.

**Test.** `TestASecondListOrCheckDoesNotReplaceTheFirst`.

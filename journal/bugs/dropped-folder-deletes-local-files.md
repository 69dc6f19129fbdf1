# Local files in a folder that a release dropped were deleted

**Showed.** Two releases later the file existed nowhere, and no line of the log named it.

**Found by.** A model tester, at e4c7020e.

**Cause.** Pruning deleted every file that matched `--local`, whether or not it had been carried.

**Fix.** Each version has [a record of what was carried](../local-files-on-record.md). A file that no later version has received is set aside.

**Test.** `TestALocalFileOutlivesItsVersion`.

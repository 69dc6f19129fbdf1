# A switch deleted the last copies of local files, after the version in use was lost

**Showed.** The version in use was deleted and fetched again. The waiting release then lost its copies of the local files at its switch.

**Found by.** A model tester, at 370cc5ae.

**Cause.** The version came back under its old name, so the files' absence was taken for the user's deletion.

**Fix.** Before a lost version or its successor is made, the copies become the waiting version's own files. See [the decision](../local-files-on-record.md).

**Test.** `TestTheLastCopyOfALocalFileOutlivesARollOut`.

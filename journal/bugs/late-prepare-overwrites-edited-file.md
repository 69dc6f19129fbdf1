# A local file that was edited in a waiting release was overwritten when `--prepare` was added

**Showed.** After a restart with the flag added, or after an upgrade, the edited bytes were in no file.

**Found by.** A model tester, at 370cc5ae.

**Cause.** No run had left a note, so nothing was set aside, and the trip replaced each copy that differed.

**Fix.** Before each trip, a file is set aside unless it has the carried bytes or those of its source. See [the decision](../local-files-on-record.md).

**Test.** `TestTheLastCopyOfALocalFileOutlivesARollOut`.

# A second run of `--prepare` overwrote a local file that was edited during the first

**Showed.** After a hotfix during a roll-out, the edited bytes were in no file.

**Found by.** A model tester, at 370cc5ae.

**Cause.** Whatever had changed in a carried file during a run was taken for the command's work.

**Fix.** Before each trip, a file is set aside unless it has the carried bytes or those of its source. See [the decision](../local-files-on-record.md).

**Test.** `TestTheLastCopyOfALocalFileOutlivesARollOut`.

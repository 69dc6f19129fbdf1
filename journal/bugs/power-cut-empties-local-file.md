# A power cut during a switch left local files empty

**Showed.** Four of 40 files had no bytes in the new version, and their originals were then deleted.

**Found by.** A model tester, at e4c7020e.

**Cause.** Copies were renamed into place before they were synced, and their times then passed for the work of `--prepare`.

**Fix.** Each version has [a record of what was carried](../local-files-on-record.md). A copy is synced, and named in that record, before it is renamed.

**Test.** `TestAPowerCutAtAnyCallOfASwitchLosesNoLocalFile`.

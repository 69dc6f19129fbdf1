# A folder of local files that was moved in during a roll-out was lost

**Showed.** After the switch `current` lacked the folder, and pruning deleted the only copy.

**Found by.** A model tester, at e4c7020e.

**Cause.** The switch copied only files with a new change time, and renaming a folder does not move its files' times.

**Fix.** Each version has [a record of what was carried](../local-files-on-record.md). A file that the record lacks is new, whatever its times.

**Test.** `TestLocalFilesThatChangeDuringARolloutAreCarriedAtTheSwitch`.

# A backup that straddled a switch was restored as a pin

**Showed.** The backup had the link from before a switch and the record from after it, so the restored node stayed on the old release.

**Found by.** A model tester.

**Cause.** Any difference between the two was taken for the operator's doing.

**Fix.** A difference that the agent has never seen is no pin if both files were made later than their modification times say. That needs a disk that keeps the time of making, and a restore that keeps times.

**Test.** `TestABackupThatStraddlesASwitchIsNoPin`.

# A local file that was deleted during a roll-out came back

**Showed.** The file was in `current` again after the switch.

**Found by.** A model tester, at e4c7020e.

**Cause.** Nothing told a carried file from one that `--prepare` had made.

**Fix.** Each version has [a record of what was carried](../local-files-on-record.md). An untouched copy goes at the switch if its original has gone.

**Test.** `TestAPowerCutAtAnyCallOfASwitchLosesNoLocalFile` and `TestLocalFilesThatChangeDuringARolloutAreCarriedAtTheSwitch`.

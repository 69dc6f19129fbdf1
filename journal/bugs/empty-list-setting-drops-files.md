# `exclude = []` did not override a general list

**Showed.** The copy lacked the files that the general `exclude` named.

**Found by.** A model tester, on the operator's tools.

**Cause.** A setting counted as given once its flag had been set, and an empty list sets nothing.

**Fix.** Settings are merged by name before any flag is set. See [one path for settings](../one-path-for-settings.md).

**Cost.** None.

**Test.** `TestAnEmptyListUnderACommandBeatsAGeneralOne`, and the row "empty list" of `TestATableHoldsForEveryCommandThatTakesItsDataset`. Both fail without the fix.

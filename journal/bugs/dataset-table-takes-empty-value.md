# An empty value in a dataset's table turned a check off

**Showed.** With `checksums = ""` in its table, an agent switched to a damaged file.

**Found by.** A model tester, on the operator's tools.

**Cause.** Each table got a set of flags of its own, which the check for empty values never saw.

**Fix.** `layer.apply` is the only code that sets a flag, and it makes the check. See [one path for settings](../one-path-for-settings.md).

**Cost.** A table can no longer switch off a general `checksums`, `seal` or `marker`. No page showed that.

**Test.** The rows "empty value" and "empty item" of `TestATableHoldsForEveryCommandThatTakesItsDataset`, which fail without the fix.

# `mete verify DIR/current` failed if the dataset had an entry called `current`

**Showed.** It exited with 1 on an intact copy, and said that there was no record.

**Found by.** An outside test of 0790001.

**Cause.** It tried `PATH/current` before it followed `PATH` itself.

**Fix.** It follows `PATH` first, and looks for its state folder.

**Cost.** None.

**Test.** `TestVerifyTakesADatasetWithAnEntryCalledCurrent` fails on 0790001.

# A stale seal took links and modes out of the copy

**Showed.** A sealed tree gained a file and was not sealed again. `get` went on as if there were no seal, and said done with a tree that
lacked its links and modes.

**Found by.** Reading the code, and then the test below.

**Cause.** Only a seal that fits can give those. A stale one's link may be a file by now, and its modes go by places in the old listing.

**Fix.** If a seal that does not fit has links, empty folders, or a file that may be run or that others may not read, the job is refused. [`--skip-unfit-seal`](pinned-rule-strips-links.md) goes on without.

**Cost.** Such a tree is not synced between its upload and its seal. An agent waits for that seal past `--seal-wait`.

**Test.** `TestAStaleSealTakesNoLinkOrModeFromTheCopy`, in which `get` exits with 0 if the refusal is taken out.

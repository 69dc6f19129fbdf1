# A sync that came unfinished with an image was never published

**Showed.** Every try failed with "invalid cross-device link", and so did the next release.

**Found by.** A model tester, on the operator's tools.

**Cause.** An overlay renames no folder that has a part in a lower layer.

**Fix.** When such a rename is refused, mete builds its own folder anew from hard links, renames that, and removes the first. That covers the stage, the archive and an agent's unfinished version, and resumes after a crash.

**Cost.** The overlay copies those files to its upper layer, and the last pass reads them again.

**Test.** `TestASyncThatAnImageLeftUnfinishedGoesOn`, with a power cut at every step.

# A sound seal of a tree with many links was called damaged

**Showed.** A seal that dea0d410 had made of 6,000 files and 60,000 links was refused.

**Found by.** A model tester, on sources and releases.

**Cause.** [The bound on what a seal may unfold to](small-seal-fills-memory.md) took each slash for a new folder, and allowed only 32 MiB.

**Fix.** Only a very deep name counts so, and any seal may take 160 MiB.

**Cost.** None.

**Test.** `TestASmallSealCannotUnfoldToMuchMemory`, in its case of many links.

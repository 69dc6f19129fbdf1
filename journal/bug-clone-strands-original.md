# A clone of a machine strands its paused original (open)

**Showed.** A member was paused, and a second process with its key ran at another address. The fleet took that one's word, and left. The original has no copy, and nobody to ask.
It says so, and gives way to the next run.

**Found by.** A lead from the outside tests of 0790001, made to happen afterwards.

**Cause.** A member is its key, and a word counts from whichever address it comes.

**Not mended.** The fleet would have to call each member back at its address on the roster. But a paused original is silent there, and so is a sound member whose port is behind a firewall, or whose
machine was switched off after it gave its word. Waiting for the first means waiting for good for the others, which are more common. This was argued, not built.
Give each machine its own key; `--overdraft` lets the original finish alone.

**Test.** `TestACloneStrandsItsPausedOriginal`, which is expected to fail.

# A node that was seeded with a copy of a running node's folder hid that node's crash

**Showed.** A follower's folder was copied with `cp -a` while it ran, and a new agent started on the copy. The original was killed 20 s later. `status --wait` then exited with 0 after the next release, and showed none as down.

**Found by.** A model tester.

**Cause.** The folder has the running node's secret, and the copy took itself for the next run and said goodbye with it. Only an introduction over a minute later put the original back on the rolls.

**Fix.** A run saves its own address beside its secret, as soon as its first introduction shows it that address. The next run on the folder first calls that address. If the run with that token answers, it forgets the secret (mesh/earlier.go).

**Cost.** If the old address hangs, a node's first introduction comes up to 3 s later. `note-roll` has one more field, and a `get` writes it twice.

**A limit.** If the original does not answer that call, the copy cannot tell it from a run that has crashed and whose folder has moved. The same holds for a copy that was made before the original had saved its address, at its first introduction. An agent at first saved it only after five seconds (young-copy-hides-crash).
The original then counts again from its first introduction that comes over a minute after the goodbye.

**Test.** `TestACopyOfAFolderReplacesOnlyARunThatHasEnded`, which failed before, and `TestAnAgentSavesItsAddressAsSoonAsItHasIntroducedItself`.

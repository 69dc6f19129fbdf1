# A restart forgot the sum that had spared a second read

**Showed.** Peers saw a `Content-MD5`, and so read once. One read had a flipped bit. They were killed, and on the rerun the vault showed
no sum under the same ETag. All said done with the flip, under `--read-twice always`.

**Found by.** A tester of the fix for [unchecked-peer-keeps-flip](unchecked-peer-keeps-flip.md).

**Cause.** Only sums that were heard from others were noted, though saved pieces rely on those that the peer saw too.

**Fix.** A job in which a piece may rest on one read and a weak sum notes its weak sums before it reads (`noteOwnSums`).
They lapse as in [heard-sum-outlives-vault](heard-sum-outlives-vault.md), and in a run with `--skip-weak-checksums`.

**Cost.** One synced write when the sums have changed. A wrong sum that is removed in mid-job fails one more run.

**Test.** `TestASumThatSparedASecondReadOutlastsARestart`. Without the note it says done with the wrong byte.

A sum that has failed a run is [another case](failed-sum-then-hidden-keeps-flip.md).

# Outvoted reads passed for confirmed in the next job

**Showed.** With no hash, a peer behind a stale cache was stopped while it replaced its reads. Under a new seed it blamed the fleet, or said done with the stale bytes.

**Found by.** A model tester, on the core. The simulator found a related case in 1 of 12,739 nights with misled peers: after a restart on a rotten disk, such a peer failed although its file had a hash.

**Cause.** A peer that stopped trusting its reads erased the record that they were its own. The disk still had them as settled, and a settled piece that is no own read counts as confirmed.

**Fix.** The peer marks each of them as waiting for a quorum, and [later jobs keep that mark](import-forgets-unproven-read.md). In a file whose hash has yet to match, it now stays sure only of roots whose quorum it has seen in this run.

**Test.** `TestAnOutvotedPeerTakesBackAllThatRestsOnItsReads` and `TestDrawnNightsWithMisledPeers`.

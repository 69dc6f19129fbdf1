# The next job took a stale read for confirmed

**Showed.** With no hash, a peer read a file through a stale cache before its fleet was up, and was stopped. The next release kept that file. The peer said done with the stale bytes at once, and asked nobody.

**Found by.** A model developer, who read the mend of [own-stale-read-beats-quorum](own-stale-read-beats-quorum.md). A model tester of the core showed it on real peers too, as restart-passes-stale-read: a plain restart in a standoff also goes through the import.

**Cause.** The import did not carry over the mark that a read waits for its quorum. A larger piece or a pack that was only partly such a read even passed for confirmed.
A job that served another's copy in place dropped the marks of its repairs.

**Fix.** A read now waits unless a record says that it need not, which replaces the rule that an unmarked read waits only if it is opposed.
The import marks each piece of which any part rests on this peer's read alone. A peer that stops trusting its reads marks them all. A guest writes those marks to its host's journal, and a copy that has an open one is not served in place.

**Cost.** No read. After a stricter declaration, own reads are confirmed by the fleet once more.

**Test.** `TestAStaleReadStillNeedsItsQuorumInTheNextJob`, `TestAReadThatHasHadNoQuorumWaitsForOneInEveryLaterJob` and `TestACopyWithAnUnconfirmedRepairDoesNotStandForANewSeed`.

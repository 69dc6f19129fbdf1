# A peer never reported a wrong checksum, once it had read a piece twice

**Showed.** With a wrong checksum and liars, 9 of 2,600 simulated nights left a peer waiting for ever for votes that it already had. No release had this bug.

**Found by.** The simulator, at its full size, after [an own read became one vote](../one-read-one-vote.md).

**Cause.** A second try takes back the confirmation of each contested read. The piece's quorum had been noted already, so it was never counted again.

**Fix.** `countOwnVote` also confirms a read by a quorum that came before it.

**Test.** `TestNightsWithPacks` and `TestDrawnNightsWithFollowers` at their full sizes, and `TestAWrongChecksumIsReportedAfterAContestedReadIsRepeated`.

# With f peers down, one more peer's bad read leaves a fleet of 2f+1 waiting (open)

**Showed.** Three peers had no hash. One was down, and a bit flipped in another's read. Both live peers held every piece and waited. With a SHA-256 and a cache that stays stale, the misled peer alone waits.

**Found by.** The simulator, and a model tester of the core on real peers.

**Cause.** Each root has one vote, and a quorum is two. Nobody reads the piece again.

**Left.** A misled peer counts as faulty, so this is one fault more than was declared. The proposed mend is to repeat an opposed read at a standstill. That would break the fourth promise within the declaration.
Take a night in which this peer read the true bytes, f liars vote against it, and the other f honest peers are slow. It sees just what it sees here, and no clock tells slow from down.
So liars could make it buy a saved piece again. If it took the others' bytes instead, they could make it give one up.

The peers say why they wait. They finish with exact copies when a member returns, or when they get `--overdraft`, which allows that second read.

**Test.** `TestTwoLivePeersThatDisagreeAboutAReadFinish` is expected to fail. It also shows the first way on, and `TestAPeerThatMayGoAloneRepeatsAnOpposedRead` the second.

With a SHA-256 the misled peer could yield to the one member that opposes it, since its file has failed anyway. We did not build that. Under a wrong hash one liar could then make it withdraw its votes,
and the third peer would wait for them for ever. That would be a hang within the declaration, to mend one outside it.

**Tried since.** At a standstill, a peer that held every piece repeated one read against which ℓ members had voted. The model checker at once found the night above: one liar made a saved piece be paid for twice (`TestSmallFleets`, three cases).
Nor can the repeat be kept within the ceiling. With no hash a bare quorum has each live member read everything, and the ceiling is one copy. So it was undone. One failed attempt is no proof, so this is listed as an open issue.
With a checksum, a flipped read is repeated already: `TestABareQuorumWithAChecksumOutlastsAFlippedBit`.

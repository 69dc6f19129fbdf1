# A misled peer never finished in a large fleet

**Showed.** Among 80 peers with `--beta 0.45` and a SHA-256, one read through a stale cache. The other 79 finished and 47 left. It waited for ever, and so did its 32 partners.

**Found by.** A model tester, who [reviewed the core's arguments](../review-of-one-read-one-vote.md).

**Cause.** Only a quorum makes a peer distrust its reads, and that was 37 votes. Its partners held enough done messages, but only gossip carried those, and gossip shuts out a convict.

**Fix.** The backstop carries them too (`poll/endorsed.go`). A peer that still wants votes after a whole round of visits asks each host for ℓ+1 done messages, and then for pages of the list that they endorse.
The messages of one host are counted by themselves, so a liar that signed two cannot spoil them. With no hash, the list also ends a standoff that has lasted 30 s, since most of the fleet can no longer vote.

**Cost.** One more round trip in such visits. More than ℓ liars that endorse a false list are now believed against two own reads, if no honest member is left to contradict them.

**Test.** `TestAMisledPeerFinishesThoughMostOfItsFleetHasLeft`.

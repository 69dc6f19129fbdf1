# A forgery in a copy that 0790001 made is inherited

**Showed.** That release's quorums rested on [reader orders that liars could know](known-readers-forge-copy.md). A piece that is on its record as settled, forged or not, is taken up by a job under a new seed.

**Found by.** Reading the code, and then the test below.

**Cause.** Only a job that was [refuted, or has lost a member](refuted-job-is-inherited.md), shows any sign.

**Tried.** Believing nothing that such a quorum settled. After the upgrade 64 peers then bought 13,874 chunks for a finished, sound file of 1,000, where they buy none. That breaks
the promise that nothing saved is read again, in every such fleet, and so it was taken out.

**Left.** No fix can keep both promises. Take a night on which all the readers of one chunk lie alike, and a night with no liar whose vault holds that forgery under the same ETag. The honest peers
see and record the same in both. So they must act alike until one of them reads that chunk from the vault. It can be any chunk, as any few peers may be the liars, so every chunk must be read again, each by a peer that has saved it.

Which promise gives way is the operator's choice. `--checksums` or a seal shows a forgery, and `--risk 0` for one night settles it all again.
That was tried on 64 real peers, of which 20 had forged every copy under 0790001. One such night cleared all 44 honest copies, whether the liars lied on, had stopped or were wiped, also after a seeded night in between, and under `agent` too.
A machine that lied keeps the forgery, as its own read, until its copy and state are wiped.

**Test.** `TestWhatAnEarlierReleasesQuorumsSettledIsNotBelieved` was expected to fail.

**Mended.** The fourth promise covers only verified chunks, and these never were. A job whose quorums rest on orders, with no drawn seed, now counts as made under `--trust-orders` (`ordersKnown` in `job`).
No later release makes such a job unasked, so the record needs no new field, and the rule still holds after a later build has rewritten the record. It costs one sync by quorum. The test is now an ordinary one.

It misses a copy that a later build has already imported under a drawn seed. For those, use `--risk 0` for one night.

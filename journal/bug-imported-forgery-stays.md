# A forgery from 0790001 stays in a copy that 991d55c took over

**Showed.** [What 0790001's quorums settled is no longer believed](bug-old-forgery-is-inherited.md), as its record has no drawn seed. But 991d55c imported such pieces into a job that has one.

**Found by.** [Rechecking the mends](mends-rechecked.md).

**Cause.** The record gives the terms of the last job, and not those under which each piece was first settled.

**Left.** No fix can keep both the first promise and the fourth. Take two fleets that ran the same second night under 991d55c and a drawn seed, with unchanged ETags, and so imported every piece and read none.
In one, liars had forged a chunk under 0790001. In the other, the first night was honest and under 991d55c, and the vault holds those very bytes. Copies, records and listings are now alike, and only a read of that chunk differs.
It can be any chunk, so every chunk must be read again in both fleets, though the second has verified and saved them all. That would hit every large fleet of 991d55c that has no hash.

The liars knew the orders before they took their places, which assumption A3 excludes. An operator who did run 0790001 knows what the record does not, and syncs once with a hash, a seal or `--risk 0`.

**Test.** `TestAForgeryThatWasImportedUnderADrawnSeedIsNotBelieved` is expected to fail. It writes such a record itself, and also holds that `--risk 0` drops the forgery.

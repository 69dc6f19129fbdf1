# A forgery from 0790001 stays in a copy that 991d55c took over

**Showed.** [What 0790001's quorums settled is no longer believed](bug-old-forgery-is-inherited.md), as its record has no drawn seed. But 991d55c imported such pieces into a job that has one.

**Found by.** [Rechecking the mends](mends-rechecked.md).

**Cause.** The record gives the terms of the last job, and not those under which each piece was first settled.

**Fix, in part.** 991d55c did mark each job that imported what small quorums had settled. Such a job of that release is now read as refuted, so only this peer's own reads and what a hash proves are kept.

**Cost.** One night's reads, for a large fleet with no hash whose last job was a second or later night of 991d55c. Its first nights, and all small fleets, keep everything.

**Left.** dea0d410 imported such copies in turn, and wrote the same mark as on any second night. Take two fleets that ran such a night with unchanged ETags, and so read nothing.
In one, liars had forged a chunk under 0790001. In the other, every night was honest, and the vault holds those very bytes. Copies, records and listings are now alike, and only a read of that chunk differs.
So no program keeps both the first promise and the fourth. We could drop every large fleet's copy from dea0d410, but that certain loss seemed worse than a forgery that needs liars two releases ago and a file unchanged since.

An operator who did run 0790001 knows what the record does not, and syncs once with a hash, a seal or `--risk 0`.

**Test.** `TestAForgeryThatWasImportedUnderADrawnSeedIsNotBelieved` shows the fix. `TestAForgeryThatWasImportedTwiceIsNotBelieved` is expected to fail. Both write such records themselves.

# A forgery from 0790001 stays in a copy that 991d55c took over

**Showed.** [What 0790001's quorums settled is no longer believed](old-forgery-is-inherited.md), as its record has no drawn seed. But 991d55c imported such pieces into a job that has one.

**Found by.** [Rechecking the mends](../mends-rechecked.md).

**Cause.** The record gives the terms of the last job, and not those under which each piece was first settled.

**Fix, in part.** 991d55c did mark each job that imported what small quorums had settled. Such a job of that release is now read as refuted, so only this peer's own reads and what a hash proves are kept.

**Cost.** One night's reads, for a large fleet with no hash whose last job was a second or later night of 991d55c. Its first nights, and all small fleets, keep everything.

**Left.** dea0d410 imported such copies in turn, and wrote the same mark as on any second night. Take two fleets that ran such a night with unchanged ETags, and so read nothing.
In one, liars had forged a chunk under 0790001. In the other, every night was honest, and the vault holds those very bytes. Copies, records and listings are now alike, and only a read of that chunk differs.
So no program keeps both the first promise and the fourth. We could drop every large fleet's copy from dea0d410, but that certain loss seemed worse than a forgery that needs liars two releases ago and a file unchanged since.

**Tried.** To tell the two apart by anything else on the disk. Two fleets of 64 real peers synced four releases of a tree in which one file never changed. One ran 0790001, 991d55c, and dea0d410 twice. The other ran only dea0d410.
Both reused that file every night. In the end a peer of each had the same names and modes in its state folder, and the same kinds of record in its journal, the mark included. Files have the vault's times, and only the lock and one empty folder keep a time from the first night.
That says when the night was, and not which release ran. The fleet's saved own reads are no help either: nobody honest has read a forged chunk, and its liars can claim that they have.

**Why nothing short of a whole night's reads will do.** Take an honest history, and any chunk that the liars could have won under 0790001. Since they chose their places, that is any chunk.
There is a second history in which they did win it, and in which the vault's true bytes differ from the copy in that chunk alone. Records, listings and the messages of liars can be the same in both.
Honest peers can differ only in who remembers reading the chunk, and liars can claim that memory. Those are fewer than ℓ, and the orders that would give their number a meaning are the ones that the liars chose.
So only a new read of that very chunk tells the two apart. A fleet that reads a fraction q of the chunks again misses the forgery with a chance of at least 1-q, for the chunk that it is least likely to read.
To miss it only with `--risk`, it must read nearly all, each by a new quorum. That is the bill of a first night, for every large fleet with no hash whose last job was a later night of dea0d410.

An operator who did run 0790001 knows what the record does not, and syncs once with a hash, a seal or `--risk 0`.

**Test.** `TestAForgeryThatWasImportedUnderADrawnSeedIsNotBelieved` shows the fix. `TestAForgeryThatWasImportedTwiceIsNotBelieved` is expected to fail. Both write such records themselves.

**Mended in full** by [the log of facts](../facts.md). An exact copy outranks the bill. Such a quorum becomes a fact marked `SeedUnproven`, so a job holds its bytes as provisional and votes on them again, once. `TestWhatAnEarlierReleasesQuorumsSettled` shows that. The tests that were expected to fail now pass.

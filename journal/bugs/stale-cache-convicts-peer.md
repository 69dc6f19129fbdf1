# Peers behind a stale cache are taken for liars, and never finished

**Showed.** Two of seven agents under the checksum rule read old bytes under the kept ETag for 25 s. The other five convicted them, and finished. In six runs of seven the two were not done at 100 s, long after the cache was right.
Under `get` they mostly failed with "more than 2 peers lie", and a rerun was not done in 15 s.

**Found by.** A tester of [early-checksums-stick](early-checksums-stick.md).

**Cause.** A peer signs what it has read, and its own reads decide its disputes. So it is convicted, and takes those who read the truth for liars. The others still serve its visits. It was its own verdicts, which are on record, that held it up:

- Convicts count as votes. Beside as many as may lie, one vote is a quorum, even its own or the other stale peer's. What those had settled was not read again, and stayed settled after a pardon. So each run blamed the hash.
- Or it had exposed everyone and convicted few. It then took nothing from them, and waited.

**Fix.** Where every file has a hash:

- Before it blames that, a peer reads again each piece that it has convicted anyone by, and pardons all if the vault now says otherwise.
- A peer that has ever pardoned then has each piece of the file made sure afresh. Until the hash has matched, a root from before the pardon gives way to a quorum.
- One that has exposed more than can lie, and has gained nothing for 30 s, fails and takes its verdicts back, as if it had convicted them. So does one whose records contradict each other.

So an agent finishes by itself once the cache is right, and `get` when it is run again, at times more than once, while the fleet serves. Of 12 real fleets, 7 had such a peer unfinished after 200 s, and none has now. Of 200 simulated nights it was 122, and is none of 1,000.

**Cost.** If a hash is wrong and liars have been convicted, each run reads up to one more piece for each of them. If it is wrong and the peer has ever pardoned, each run may read the file's pieces as the first did.

**Tried.** A job under a new name for those that had failed. That [stranded them](early-checksums-stick.md), and was undone.

**Left.** They are still convicted. To the others, a signed claim of bytes that the vault does not hold is just what a liar sends, and a signature must stand. A second read gets the cache's bytes again.
The fleet does not wait for a convict that has failed, which then needs `--overdraft` or the fleet's next run.
The first rerun can fail too, since old reads that are still on its disk set it against the fleet once more. With no `--linger` the fleet then leaves.
In 150 simulated trees that befell 26 peers, and two of them needed a third run. It was 60 before [stale-tree-blames-again](stale-tree-blames-again.md) was mended.

If some file has no hash, nothing is changed, since nothing would find each old read. Such a peer fails, waits, or says done with the old bytes that it read itself, as one did under the quorum rule when it was run again.
That is [kept-etag-hides-change](kept-etag-hides-change.md). Give each version a new ETag.

**Test.** `TestPeersThatReadThroughAStaleCacheFinishOnceItIsRight` fails without any one part of the fix. `TestAPeerBehindAStaleCacheIsNotTakenForALiar` shows the conviction, and `TestOneRerunIsEnoughAfterAStaleCache` the rerun. Both are expected to fail.

**Since then.** [One rule](../misled-peers.md) replaced this fix and changed these tests, and [a later one](../one-read-one-vote.md) extended it to files with no hash. Such a peer finishes in its first run with an exact copy, even if the cache stays stale.
Only the conviction is left, as an open issue. `TestAPeerBehindAStaleCacheFinishesThoughItIsTakenForALiar` shows it.

**Last.** The misled peer itself reported honest peers as liars. A conviction now reaches the events, the dossiers and the status only once a trusted checksum, or else a quorum, has upheld it.
The simulator no longer excuses a false report by a peer that has misread. The conviction of the misled peer by the others cannot be mended, and is listed as a limit.

# A first hash, after a change under a kept ETag, has honest peers taken for liars

**Showed.** Four honest peers under the quorum rule were stopped part-way. The file changed, kept its ETag, and was given its first hash. Every later run failed with "more than 1 peers lie", under a new seed too.
No wrong copy was called done. 0790001 fails the first such run as well. With crashes only, four of four were exact at once.

**Found by.** A developer, as kin of [renewed-hash-convicts-fleet](renewed-hash-convicts-fleet.md).

**Cause.** The stopped job had no hash, so nothing shows that the file has changed, and its pieces are not [in doubt](../facts.md#pieces-in-doubt). The next job takes them as settled, and signs the old bytes.

So does a job whose hash came first, if its data comes in mid-run.

**Tried.** To take such pieces as provisional, as after a renewed hash. The test then passed. But where the file had not changed, three honest peers of four read 1 to 4 of their 200 saved chunks again, and with one forger 112 to 128.
They had read none. To add a hash is what we advise a fleet under attack, and nothing saved may be read again, so that was undone.
Then, to begin again under a new name when a second run finds too many liars. Of 36 fleets 35 finished, where 5 of 12 had. But that [stranded honest peers](early-checksums-stick.md), and was undone too.

**Fix.** The first attempt was right, once there is evidence. If a file has failed its hash in a job that also found reads or quorums false, the next job takes that file's pieces as provisional.
A hash that is merely wrong, or a forger within the declaration, gives no such evidence, so nothing saved is read again for them. The fleet now finishes in its second run: 169 of 169 did, where none of 20 had in four runs.

[Removing the misled peer's timeout](../one-read-one-vote.md) had meanwhile made the first run hang, in 25 of 25 such fleets within three runs, as CI showed. Every peer was misled, and waited for the others' votes.
A misled peer now says so in its answers, and a stalled peer fails once more than ℓ have. We first tried to fail on more than ℓ exposures, but a misled peer sees too few votes for that: 18 of 25 fleets still hung.

Those peers at first exited at once. A peer that had yet to hear them was then left waiting, as CI showed once in some hundreds of runs, and as a cut of two minutes shows every time.
They now report `failed` and stay until the others have concluded too, as after a wrong hash. And a peer counts them before it repeats its own opposed reads, which had taken it 40 s each.

**Left.** The first run still convicts honest peers, and fails. Until a hash fails, a peer sees nothing that it would not see had the file not changed. A new ETag avoids that.

**Test.** `TestAFleetThatIsMisledAsAWholeFinishesInItsNextRun`. `TestAFirstHashAfterAChangeUnderAKeptETagFailsNoRun` shows the first run, and is expected to fail.

**Since then.** With two of four members holding old bytes, 10 fleets of 40 still failed in every later run. While such runs [began afresh](../beginning-afresh.md), 100 of 100 finished in their second, but that was undone. The way on is a new ETag.
In the first run, 88 of 100 failed, 10 had a peer that waited, and 2 finished. A1 allows this case, so it is listed as an open issue.
To keep the old pieces unsigned was weighed. They must still be vouched for, or one forger makes honest peers buy them again. So they would still form a quorum, and the first run would still fail.

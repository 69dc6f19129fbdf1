# A follower with every piece waits for members that have left

**Showed.** Peers could lie, there was no seal, and a web server sent `Repr-Digest` only with its reads. A follower that may not read the vault got every piece, and was then cut off until the members had finished and left. It waited without end, and gave no `waiting` event.

**Found by** a model tester.

**Cause.** Since [the mend of unchecked digests](read-digest-unchecked-among-liars.md), a follower that hears of such a digest needs the members' endorsement or the vault's own answer. If the vault denies it, `answerRumours` waits for the endorsement with no bound. The members do not stay for a follower that has been cut off.

**Fix.** The flag in claims and vouches is now a tag, the first 8 bytes of the digest. A node that has only heard of digests passes on the one tag that it has heard, or `Disputed` if it has heard two.
An honest member has a say before any piece settles, so if the vault sends a digest, a follower ends up with its tag or with `Disputed`. A follower that the vault denies hashes the file, and publishes if it matches.
So no votes on digests are counted, which an earlier plan had thought necessary. A bound on the wait would have published damaged files, and a longer stay by the members would only have narrowed the case.

**Cost.** 8 bytes for each claim or vouch on such a file, and 12 bytes of memory each time that the tag changes within a batch.

**Limit.** If a liar names a false digest, a follower that is both denied and cut off still waits, and now gives a `waiting` event. With one liar and one honest reader of a file, that looks exactly like damage that the liar hides.
For a large file, a count of more than ℓ members that name no digest could tell the two apart. It was not built, since a member with `--skip-weak-checksums` or with inherited pieces names none either.

**Tests.** `TestAFollowerWithEveryPieceFinishesThoughItMissesTheFarewells` was marked as failing. `TestAFollowerThatMissesTheFarewellsPublishesNoFileThatFailsItsRumour`, and `TestNewsOfADigestComesWithTheVotesAndCannotBeLeftOut` in the core.

# A rerun under a lagging listing blends two versions

**Found by** a model tester, on the latest fixes, with a mock store. Release dea0d410 blends in the first run.

**How it shows.** An object with no hash is overwritten under its ETag in mid-sync, and the listing keeps its old time. `get` fails.
The rerun says done, with a file that is neither version.

**Cause.** The time that an object was first served with is kept only in memory. The next process takes the new time for the first,
and keeps the old pieces.

**Fix.** Unless an MD5 in its ETag will check it, an object's version has the time that is served, and no listing excuses a read
with another. Large objects and those in parts get a `HEAD` anyway. Of the rest, a look asks about the 16 largest, and about all
if one of those has another time than is listed. One second passes for rounding, so a look now outlasts that second too.

We first meant to save the served time with the pieces. That would mend one peer's rerun, but not a fleet: a member that
starts after the overwrite has saved nothing, and blended its reads with the others'.

**Costs.** Up to 16 more `HEAD`s for each look at such a tree, and one for each such object where the store lists other times by habit.

**A small object outside the sample** used to stop the sync for as long as it alone was listed with another time than it is served with (unsampled-time-is-refused).
Its reader sees just what it would after an overwrite under a lagging listing, when other peers may hold the old bytes. So it cannot simply go on.
A `HEAD` for every object in every look would mend that, at a cost to every sound store. [Instead](../real-clouds.md#a-description-that-was-wrong), a peer asks about them all only once it has
a reason, and moves to the job that has the served time. `TestOneSmallObjectMayBeListedWithAnotherTime` covers `get` and agents, alone and in a fleet.

**Tests,** in internal/fleettest: `TestARerunUnderALaggingListingKeepsNoOldPieces`, `TestALateMemberUnderALaggingListingTakesNoOldPieces`
and `TestALaggingListingDoesNotExcuseAFirstRead` fail without the fix. `TestAStoreThatListsOtherTimesNeedsNoSums` guards the sound store.

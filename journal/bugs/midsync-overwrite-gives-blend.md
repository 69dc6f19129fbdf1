# An overwrite behind a gateway in mid-sync gave a blend

**Found by** a model tester, on the fix for [rewritten objects](../time-of-writing.md).

**How it showed.** An object that no sum checks was overwritten during a `get`, which said done with parts of both versions.

**Cause.** Reads were held to the ETag alone, though each answer had the new time.

**Fix.** A read with another time stops the sync. In a tree one listing of that key must confirm it, since a store may list
another time than it serves. So a repeated upload in mid-sync stops a `get` too. An overwrite can also begin
after the last answer has. So where no sum checks an object, a `HEAD` now confirms each read, as for a placeholder ETag
(`TestAnOverwriteDuringTheLastAnswerIsNotBlended`). That doubles such an object's requests, and a killed peer pays again for a read that awaited it.
A store that refuses `HEAD` goes without (`TestAStoreWithOddAnswersToHeadNeedsNoSums`). Through a presigned URL whose
mock server also ignored `If-None-Match`, confirming cost 8 more chunks in 900.

Those allowances at first let a single object blend if it was overwritten in the next second, or if a 403 came only after the read
(next-second-overwrite-blends, found by a model tester). A single object's time must now be exact, and a store that has answered a `HEAD`
is excused no refusal (`TestAStoreThatAnswersHeadIsHeldToIt`).

A model tester got past that with a listing that lagged (lagging-listing-excuses-overwrite). A peer that is served two
times for one object now stops, whatever is listed (`TestAListingThatLagsExcusesNoOverwrite`). A peer whose first
read comes after the overwrite needed [another fix](rerun-under-lagging-listing-blends.md).

**Tests,** in internal/fleettest: `TestAnObjectThatIsRewrittenInMidSyncIsNotBlended` and `TestAStoreMayListAnotherTimeThanItServes`.

**Kin.** Two writes in one second have one time, so a `get` between them kept the first for good. A look now outlasts the
second in which an object was written, as for placeholder ETags (`TestAnObjectIsNotReadInTheSecondOfItsWriting`).

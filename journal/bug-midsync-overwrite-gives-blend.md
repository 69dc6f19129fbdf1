# An overwrite behind a gateway in mid-sync gave a blend

**Found by** a model tester, on the fix for [rewritten objects](time-of-writing.md).

**How it showed.** An object that no sum checks was overwritten during a `get`, which said done with parts of both versions.

**Cause.** Reads were held to the ETag alone, though each answer had the new time.

**Fix.** A read with another time stops the sync. In a tree one listing of that key must confirm it, since a store may list
another time than it serves. So a repeated upload in mid-sync stops a `get` too. An overwrite that begins after the last
answer has begun is still not seen.

**Tests,** in internal/fleettest: `TestAnObjectThatIsRewrittenInMidSyncIsNotBlended` and `TestAStoreMayListAnotherTimeThanItServes`.

# Behind a cache that ignores the query, `get` began and then stood still

**Showed.** Apache's `mod_cache` with `CacheIgnoreQueryString` stood before an unsealed tree. The cache was cold, so the look passed. Then `get` stood at 0% for as long as the cache kept its listings.

**Found by.** A tester of [fresh-listing-falls-back-to-cache](fresh-listing-falls-back-to-cache.md), whose second fix caused it.

**Cause.** A listing that only a cache gives was fatal only in a listing of the whole tree. One that was to confirm a read, or a denial of the seal, was asked for without end.

**Fix.** Whoever asks for a folder, that is fatal once it has come three times in a row and lasted 20 s. The error names `--trust-cache`.

**Cost.** Such a run fails, where 0790001 trusted the cache. So does one whose vault denies listings for that long behind a cache. Nothing saved is lost.

**Test.** `TestWhatWaitsForAListingPastACacheEnds`, which fails without the fix.

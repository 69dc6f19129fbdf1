# A seal beside the data let a cache's old release pass

**Showed.** Behind nginx's cache and an HTML index, `get` exited with 0 and the last release, even under a marker.

**Found by.** A model tester, at 8665bb1a.

**Cause.** The cached seal fitted the cached `HEAD`s, and a seal spared the files their check.

**Fix.** If any unhashed file's version may be a cache's, the seal is asked for past the cache, and the release is refused if the vault has another or none. The cache may fetch the seal for each such look.
The plain answer still counts where the server lists nothing, where the query fails or is ignored, and where a single file's seal has been removed.

**Test.** `TestASealThatACacheHasKeptVouchesForNoOldRelease`, which fails without the fix.

# An old seal in a cache hid what the new release added

**Showed.** nginx had `open_file_cache`, and one sealed release was switched for the next, which had the tree's first hidden file, link and program. `get --trust-mtime` exited with 0 without them.

**Found by.** A tester of the vault's clients.

**Cause.** The cache served the old seal. A stale seal was refused only for what it had itself, which says nothing of the next.

**Fix.** It is also refused if it was made with `--from`, the listing has gaps, and its ETag is only mtime and size. `--skip-unfit-seal` goes on.

**Cost.** Such a tree is not synced between its upload and its seal.

**Test.** `TestAnOldSealThatACacheKeepsHidesNothingThatTheNewOneAdds`, which fails without the fix.

**Second fix.** A publisher's first seal with `--from` could be hidden in the same way, by a cache that remembered a 404, or a seal made without. So if the listing has gaps and no seal fits, the seal is asked for once more,
with `mete-fresh`. If that shows another, the tree is refused until the cache lets go, unless `--skip-unfit-seal` is given. That costs one `HEAD` in each such look, for which a cache fetches the whole of any seal that is there.
`TestASealThatAProxysCacheHidesIsMissed` fails without it.

**Left; no fix is possible.** A cache that the query does not pass, such as `open_file_cache` with `open_file_cache_errors on`. No listing shows a name with a dot, and each request for the seal gets the cache's 404.
So do they all from an nginx with the same listed files and no seal, whose tree must be copied. Waiting does not help, as no answer says how long the cache lasts. The copy is then what the vault lists, with the usual warning. `--rule seal` waits for the seal.
A kept seal that still fits is [asked for past the cache](cached-seal-passes-old-release.md).
`TestASealThatIsHiddenCostsTheCopyNoFile` is expected to fail.

**With a manifest.** Under `--seal` the request that the cache or rule answers wrongly is never made ([manifest.md](../manifest.md); `TestWithASealTheVaultIsAskedForBytesAlone`).

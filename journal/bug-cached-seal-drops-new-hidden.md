# An old seal in a cache hid what the new release added

**Showed.** nginx had `open_file_cache`, and one sealed release was switched for the next, which had the tree's first hidden file, link and program. `get --trust-mtime` exited with 0 without them.

**Found by.** A tester of the vault's clients.

**Cause.** The cache served the old seal. A stale seal was refused only for what it had itself, which says nothing of the next.

**Fix.** It is also refused if it was made with `--from`, the listing has gaps, and its ETag is only mtime and size. `--skip-unfit-seal` goes on.

**Cost.** Such a tree is not synced between its upload and its seal.

**Test.** `TestAnOldSealThatACacheKeepsHidesNothingThatTheNewOneAdds`, which fails without the fix.

**Left.** A publisher's first seal with `--from` can be hidden in the same way, like any first seal. The copy is then what the vault lists, with the usual warning. `--rule seal` waits for it.
`TestASealThatIsHiddenCostsTheCopyNoFile` is expected to fail.

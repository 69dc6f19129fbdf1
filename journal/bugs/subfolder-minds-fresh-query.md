# A folder that refused a query ended the run, if the top of the tree took one

**Showed.** nginx answered any query in one folder with 403, 404 or a redirect to the plain name. `get` exited with 1, and no flag helped.

**Found by.** A tester of the vault's clients.

**Cause.** The fix for [reverse-cache-mixes-tree](reverse-cache-mixes-tree.md) asked only the top folder whether it minds `mete-fresh`.

**Fix.** Every folder goes by [one rule](fresh-listing-falls-back-to-cache.md). One that denies the parameter, or redirects it away, is asked once more without, and believed if no cache can have answered.
On nginx, or after a 404, the error names `--trust-cache`, and with that the tree is synced.

**Cost.** That flag, which 0790001 did not need. It cannot be spared: a folder that has just gone or been denied, and that a cache still lists, gives the same answers.

**Test.** `TestAFolderThatMindsAQueryIsListedWithout` and `TestAFolderThatMindsAQueryOnNginxIsListedOnTheOperatorsWord`, which fail without the fix.

**Tried.** Asking again after a 404 too. That doubled the requests for a folder that is really missing, which `TestWhatIsListedButNeverServedIsAnError` forbids. And a 404 is how a switch of releases shows, when a cache would give the old listing.
It would not help nginx either, where [no probe](fresh-listing-falls-back-to-cache.md) tells such a folder from one behind a cache.

**A safe stop.** Without the flag or `--seal` such a tree is refused. `TestAFolderThatMindsAQueryIsListedWithout` now demands that refusal after a 404, and that it names the flag.

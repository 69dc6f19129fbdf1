# A folder that refused a query ended the run, if the top of the tree took one

**Showed.** nginx answered any query in one folder with 403, 404 or a redirect to the plain name. `get` exited with 1, and no flag helped.

**Found by.** A tester of the vault's clients.

**Cause.** The fix for [reverse-cache-mixes-tree](bug-reverse-cache-mixes-tree.md) asked only the top folder whether it minds `mete-fresh`.

**Fix.** A folder below the top that denies the parameter, or redirects it away, is asked once more without. The others keep it.

**Cost.** One more request for each such listing. A cache may answer it, also where the vault now denies that folder altogether. That is the open case of reverse-cache-mixes-tree: a cache before a server that refuses the parameter.

**Test.** `TestAFolderThatMindsAQueryIsListedWithout`, which fails without the fix.

**Tried.** Asking again after a 404 too. That doubled the requests for a folder that is really missing, which `TestWhatIsListedButNeverServedIsAnError` forbids. And a 404 is how a switch of releases shows, when a cache would give the old listing.

**Left.** A folder that answers only a query with 404 still ends the run, with nothing wrong published. That case of the test is expected to fail. Have the server allow the query, or deny it with 403.

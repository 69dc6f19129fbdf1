# A folder that was listed but not served had the tree listed for ever

**Showed.** With `location /ref/private/ { return 404; }`, `get` listed without end, and an agent never named the folder.

**Found by.** A tester of the vault's clients.

**Cause.** The first mend of [unserved-file-lists-forever](unserved-file-lists-forever.md) covered only files.

**Fix.** A folder's 404 is a contradiction of the listings above it, and is counted as a file's is.

**Cost.** None.

**Test.** The `spool/` cases of `TestWhatIsListedButNeverServedIsAnError`. On 0790001 that test stops at its first case, a file;
the tester's own check showed the folder's, and now passes.

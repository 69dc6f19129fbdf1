# A sound tree was refused behind a cache that ignores queries

**Showed.** Apache's cache ignored queries and `no-cache`, and gave an `Age`. `get --trust-mtime` of an unchanged tree with an HTML index exited with 1.

**Found by.** A model tester, at 8665bb1a.

**Cause.** No answer came from past that cache, and the index cannot bear out a version.

**Fix.** After an aged answer, mete sends one `HEAD` with an `If-Match` that cannot hold. Apache's cache then asks the vault, and its next answer is young. As before, only a young answer counts.

**Cost.** Two more requests for each aged answer.

**Left; no fix is possible** (`deaf-cache-is-refused`). A cache may ignore that too. Its answers are then the same whether the vault still has the file, or has replaced it with one of the same minute and size.
To take an aged answer whose time fits the index, as e4c7020e did, copies the old file in the second case.

**Test.** `TestACacheThatIgnoresQueriesIsAskedToFetchAfresh`, with a current and a stale file for each kind of cache.

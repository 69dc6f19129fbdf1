# A sound tree is refused behind a cache that ignores queries

**Showed.** Apache's cache ignored queries and `no-cache`, and gave an `Age`. `get --trust-mtime` of an unchanged tree with an HTML index exited with 1.

**Found by.** A model tester, at 8665bb1a.

**Cause.** No answer comes from past that cache, and the index cannot bear out a version.

**Open.** A cache that heeds `no-cache` is not refused. To take an aged answer whose time fits the index would pass an old version of the same minute, or one that a time zone explains.

**Test.** `TestACacheThatIgnoresQueriesIsAskedToFetchAfresh` is expected to fail for a cache that ignores both.

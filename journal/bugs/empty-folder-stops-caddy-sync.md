# One empty folder stopped a sync from Caddy or lighttpd

**Found by** a model tester, on web servers and folders.

**How it showed.** `get` refused the tree with "this is not a JSON listing or an HTML index".

**Cause.** Caddy 2.11 lists an empty folder as `null`, with a `Last-Modified`. lighttpd puts a script in every index, so
an empty one looked as if a script would fill it in.

**Fix.** `null` is an empty listing if the server calls itself Caddy, and gives no ETag and offers no ranges, as it
would for a stored file. An empty index may have a script if it has lighttpd's table. Behind a proxy that replaces
`Server`, Caddy's `null` is still refused: any program might answer so, and to believe it would delete files.

**Test.** `TestWhatPassesForAnEmptyFolder` in internal/source/web.

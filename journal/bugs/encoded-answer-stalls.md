# An encoded file was never read where a reader may have only one request

**Showed.** By reading, and then in a test of a server like nginx with `limit_conn 1`.

**Found by.** A tester of the fixes.

**Cause.** An answer with a `Content-Encoding` was left unread until a HEAD had confirmed that, and the HEAD was refused for as long as the answer was open.

**Fix.** The answer is read meanwhile. None of it counts before the HEAD.

**Cost.** Such a file's chunks count up to a second later, and a slow answer takes a HEAD each second.

**Test.** `TestAnEncodedFileIsReadThoughOnlyOneRequestIsAllowed` failed before the fix.

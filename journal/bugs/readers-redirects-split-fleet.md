# A redirect that named its reader split the fleet

**Found by** a model tester, on the redirects that public files show.

**How it showed.** Three peers had one URL and one SHA-256, and a token each. The server redirected each to a query with
its own user ID. Each had a job of its own, bought a third, and waited.

**Cause.** A job's name covered each object's query, even where a hash named its bytes.

**Fix.** The query of a hashed file is no part of the name. It stays in the peer's own record, and its reads are held to
it as before, so nothing saved is lost. If the ETag is a counter or a time, another object could share it. The URL's own
path and query then go into the name, so that a peer with a mistyped URL neither spoils the others' job nor resumes its
own once it is corrected. Such peers need one URL, or `--canonical`.

**Test.** `TestAHashExcusesAReadersOwnQuery` in internal/fleettest.

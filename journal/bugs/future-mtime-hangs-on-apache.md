# A file that was dated in the future held up a sync from Apache

**Found by** a model tester, on web servers and folders.

**How it showed.** One file was dated two hours ahead. `get` read nothing, and kept saying that it was written a moment
ago.

**Cause.** Until that date Apache sends a weak ETag, and the present as `Last-Modified`. That is just how it serves a
file in its first second.

**Fix.** The ETag spells the real mtime. If that lies ahead, the ETag's text is the version, and is trusted as any mtime
is. `If-Match` would fail on it, so only the answers are held to it. They still fit when the date passes in mid-sync;
the next listing then sees a new version, which without a hash is read again. A marker's stamp leaves out the moving
`Last-Modified`.

**Test.** `TestAFileThatIsDatedInTheFuture` in internal/source/web.

# A long hash of mtime and size passed for a true version

**Showed.** By reading: [opaque-mtime-etag-passes-guard](opaque-mtime-etag-passes-guard.md) still believed any ETag of 32 characters or more,
though an MD5 of mtime and size looks just like one of the bytes.

**Found by.** A tester of the fixes.

**Cause.** Length was taken for proof.

**Fix.** Every ETag that comes with `Last-Modified`, and not from an object store, is doubted. S3 behind a CDN is known by its encryption header.

**Cost.** A web server that does hash its files now needs `--trust-mtime`, a hash, a seal or `Repr-Digest`. An ETag that is made of an mtime
which the server never shows is still believed: see [kept-etag-hides-change](kept-etag-hides-change.md).

**Test.** `TestAnETagThatLooksLikeAHashIsDoubtedFromAServerOfPlainFiles` failed before the fix. `TestAnETagThatSpellsItsMtimeIsKnownForOne` wanted a
long ETag believed from such a server. It now asks an object store, so that only the spelling of the time decides each case.

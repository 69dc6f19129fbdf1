# A short hash of mtime and size passed for a true version

**Showed.** On lighttpd, whose ETag is a 32-bit hash of inode, size and mtime, and on Caddy 2.6 with an mtime of 0 or 1, a file was
overwritten as by `cp -p`. Three peers said done with last night's bytes.

**Found by.** A tester of the vault's clients, attacking the mend of [caddy-etag-passes-guard](caddy-etag-passes-guard.md).

**Cause.** That mend needed the time in the clear, so it still believed any server that it did not know.

**Fix.** An ETag is doubted if it comes with `Last-Modified`, not from an object store, and is shorter than an MD5 in hexadecimal.
Caddy's form for those two mtimes is known by itself.

**Cost.** A server that numbers its versions, and gives `Last-Modified`, now needs `--trust-mtime`, a hash or a seal. A long hash of
mtime and size looks like one of the content, which is [long-etag-passes-guard](long-etag-passes-guard.md).

**Test.** `TestAShortETagIsDoubtedOnlyFromAServerOfPlainFiles`, in which both servers passed before this fix.
`TestAnETagThatSpellsItsMtimeIsKnownForOne` wanted two short ETags believed; it now wants one such doubted.

# A file that changed under its old ETag was called done with last night's bytes

**Showed.** On nginx, a file was replaced by one of the same size and mtime. Four peers said done with the first night's bytes,
after a warning.

**Found by.** An outside test of 0790001.

**Cause.** Such an ETag is only mtime and size, and an equal ETag was taken for equal bytes. `mete seal --reuse` did the same, so
that even a new seal could vouch for old bytes.

**Fix.** A job on such a file is refused unless there is a hash, a seal or `--trust-mtime`. The error has the words to add, and
`mete plan` prints it too. `mete seal --reuse` reads such files again unless it has that flag. No program can do more: a vault
that is unchanged, and one with a chunk changed under the old ETag, differ only in a read of that chunk, which a restarted peer
must not make.

**Cost.** Those who use a web server with no hash must add a flag. It gains no speed; under `mete seal --reuse` it spares reading
the unchanged files. `--checksums` needs a line for every file, its own published list too; the error gives the command.

**Test.** `TestAnETagOfMtimeAndSizeNeedsAHashOrTheOperatorsWord` (0790001 exits with 0) and `TestASealReusesNoHashOnAnMtimesWord`
(it writes the old seal again). `TestAPublisherWhoKeepsMtimes` expected a night with only a warning; it now expects the refusal
first, and then all that it did before, with the flag.

**Left; no fix is possible.** Last night's bytes are still called done if the word of `--trust-mtime` is false, if a hash or seal is not renewed beside a kept
ETag, or if the ETag is a hash of an mtime that the server never shows. In each, every answer but a read of the changed chunk is the same
as from an unchanged vault, so the argument above holds: to notice is to read it all again, every night.
`TestAChangeThatTheVaultDoesNotShowIsNoticed` shows all three, and is expected to fail.

So they are if a hash is taken away in mid-sync where reads are made twice, and the file has changed under a kept ETag, only in chunks that were saved. The old hash then bears those out.
That is a cost of [unjudged-saved-is-rebought](unjudged-saved-is-rebought.md): before it they were bought again, which showed the change.
`TestAChangeUnderAKeptETagIsNoticedWhenAHashIsDroppedInMidSync` is expected to fail.

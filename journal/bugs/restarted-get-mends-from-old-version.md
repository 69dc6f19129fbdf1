# A restarted `get` mended a piece from another version with the same XXH3

**Showed.** A file moved to a name whose old file had a colliding piece. The `get` was stopped, that piece was damaged, and the next run mended it with the old file's bytes.
The file's checksum then failed, and the run blamed it.

**Found by** a model, while listing [the ways into a copy](../own-hashes.md).

**Cause.** The mend compared this copy's record of digests with the other copy's. But the record beside an output is that of its newest job. So while a `get` was unfinished, the mend compared one record with itself.
The gap was narrower than first thought. A file that was changed has no entry in that record, and was never mended so. Only a file that came over whole from another name has one.

**Fix.** An entry speaks for the other copy only if it has the inode of the file there. So a kept version that was restored from a backup no longer mends a large file after a restart, and that piece comes from a peer or the vault.

**What failed.** The first mend trusted this copy's record only after publishing, or if it had the file's checksum. The test of a changed file passed without that mend, which showed the theory to be wrong. It would also have let the moved file through.

**Test.** `TestARestartedGetDoesNotMendFromTheCopyThatItReplaces`, whose case of a moved file with a checksum fails without the fix.

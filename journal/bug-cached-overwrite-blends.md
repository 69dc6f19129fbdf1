# Behind nginx's open_file_cache, an overwritten file was published as a blend

**Showed.** A file was overwritten in place in mid-sync, with a new mtime. Three peers said done with about half of each version.

**Found by.** A tester of the fixes.

**Cause.** The HEAD of [overwrite-blends-two-versions](bug-overwrite-blends-two-versions.md) came from the cache, with the old ETag,
while the open file gave the new bytes.

**Fix.** nginx never caches a listing. So a chunk that no hash or seal will judge counts only once a later listing of its folder
shows the mtime in its ETag (`source/overwrite.go`). Reads that wait together share one. A single file is held to its folder too, if
the server lists that. In a folder of over 1,000 files the cost would grow with the square of their number, so that is listed once,
before the copy is published, and what was saved of a changed file is dropped.

**Cost.** Up to one listing for each such read, which `mete plan` counts, and no chunk: three peers made 203 for 1,000 small files.
A peer that has all of a folder of over
900 files now needs the vault to answer once more, and fails if one of them has been replaced meanwhile, though its copy may be sound.

**Test.** `TestAnOverwriteThatACacheHidesIsSeenInTheListing` and `TestAnOverwriteInACrowdedFolderIsSeenBeforeDone`. Each failed with its
listing taken out.

**Tried.** Dropping only the pieces. The chunks that had been kept as they arrived made the same blend after a rollback, in 14 runs of 40.

**Left.** `TestAnOverwriteThatACacheHidesIsSeenWithNoListing` is expected to fail. A file still blends behind such a cache if no listing
speaks for it: it is hidden, or reached by a redirect, or a single file whose folder is not listed when it is first asked for, or has over 1,000 files.
Then every
answer is one that a vault which had held the blend all along would give. Only a second read of each chunk, or a wait longer than the
cache's life, tells the two apart; the first is not safe from a second write, and the server does not say how long the second is. In a
crowded folder a blend also passes if the old mtime is put back before a peer has had its last listing. A hash or a seal shows all of these.

A tester also blended a single file that was overwritten and then renamed in its first second of reading, so that no listing ever showed it.
Listing the folder before the first read would narrow that window. It has yet to be tried.

# A file that was overwritten in place was published as a blend

**Showed.** A file was overwritten while the fleet's last reads were under way. Three peers said done with bytes of both versions.

**Found by.** An outside test of 0790001.

**Cause.** The ETag was checked at the start of an answer, and nginx goes on reading the open file.

**Fix.** Where a server of plain files has no hash or seal for one, a chunk counts only once a HEAD that was sent after it shows
the same ETag (`source/answer.go`). That HEAD follows each answer, whole or cut, and is sent once a second during a slow one. It
outlasts refusals, so that no chunk is bought again for it.

**Cost.** Twice the requests for such files, and no more chunks. `mete plan` counts them. A chunk is durable up to a second later.
Behind `open_file_cache` the HEAD is stale too, which is [cached-overwrite-blends](cached-overwrite-blends.md).

**Test.** `TestNoChunkIsKeptThatCameAfterAnOverwrite`. 0790001 keeps all four chunks.

**Tried.** Holding back only an answer's last bytes. See [rollback-publishes-blend](rollback-publishes-blend.md).

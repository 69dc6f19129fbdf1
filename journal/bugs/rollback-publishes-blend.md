# After an overwrite and a rollback, chunks of the withdrawn version were published

**Showed.** A file was overwritten in mid-read, and `get` rightly failed. The old file was put back, and the next `get` said done
with some 28 chunks of the withdrawn one.

**Found by.** A tester of the vault's clients.

**Cause.** The first mend of [overwrite-blends-two-versions](overwrite-blends-two-versions.md) held back only an answer's last
bytes. Those before had been saved.

**Fix.** No chunk is passed on, and so none is saved, until a HEAD after it has confirmed it.

**Cost.** As for that bug.

**Test.** `TestNoChunkIsKeptThatCameAfterAnOverwrite` wants exactly the chunks from before the write to be kept. It fails on
0790001, which keeps them all.

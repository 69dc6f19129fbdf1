# Each try on a full disk can pay for a few small files again

**Found by** reading the fix for [a full disk](full-disk-rebuys-small-files.md). It is open.

**How it shows.** A piece that has been read cannot be saved, so the next try reads it again.

**Cause.** A file of its own holds the room for such a piece, and gives it back just before the write. Another program can take it in that moment.
A disk that cannot reserve blocks holds nothing at all. See [held-room.md](../held-room.md).

**Fix.** None has been built. The write would have to go into the held blocks themselves. To make and reserve each small file before its read would add two system calls and a second `open` to every such file
on every disk, since another program can fill an ample one. The records are appended to their logs, which would need reserved blocks too. Another mete process [now leaves the room alone](../room.md).

**Test.** `TestAPieceKeepsItsRoomThoughAnotherProgramTakesAllThatIsFree`, which is marked.

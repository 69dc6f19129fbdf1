# Each try on a full disk can pay for a few small files again

**Found by** reading the fix for [a full disk](full-disk-rebuys-small-files.md). It is open.

**How it shows.** A piece that has been read cannot be saved, so the next try reads it again.

**Cause.** A file of its own holds the room for such a piece, and gives it back just before the write. Another program can take it in that moment.
A disk that cannot reserve blocks holds nothing at all. See [held-room.md](../held-room.md).

**Fix.** None has been tried. The write would have to go into the held blocks themselves.

**Test.** `TestAPieceKeepsItsRoomThoughAnotherProgramTakesAllThatIsFree`, which is marked.

# A run while the copy was away made mete disown it

**Showed.** The output was moved and a link left, `get` refused the link, and the copy was moved back. From then on `get`
said that mete had not put it there, and `--force` read it all again.

**Found by.** An outside test of 0790001.

**Cause.** Opening the store removed the receipt whenever the output was missing or of another type, and dropped the pieces
from the journal.

**Fix.** The receipt stays until another replaces it; its stamps keep it from vouching for anything else. The roots stay too:
see [restored-file-called-damaged](restored-file-called-damaged.md).

**Cost.** A folder of the user's that is put where a deleted copy was is taken for that copy, damaged, as it already was with
no run in between. Files that differ are set aside, and none is deleted.

**Test.** `TestACopyThatWasAwayIsKnownWhenItComesBack`. All four of its cases fail on 0790001.

**Tried.** Putting the job by whenever its output was missing mended the whole output under `get`, but not one file, nor an
agent's version. Keeping the roots replaced it.

# One damaged read passed for two

**Showed.** Both peers of a fleet said done with a flipped bit, after a hash was dropped in mid-sync under `--read-twice`. No release has this bug.

**Found by.** `TestAFlipThatReliedOnAHashIsKeptByNoPeerOnceThatIsGone`, on a busy machine.

**Cause.** [A fix](unjudged-saved-is-rebought.md) let a quarantined piece count as a first read. But a slow read also leaves the beginning of its piece on the disk. The next read began with those very bytes, and so agreed.

**Fix.** Only a read that has all of its piece from the vault counts as the second. The importer passes over the beginning of a quarantined piece.

**Test.** `TestTheKeptBeginningOfAPieceIsNoSecondReadOfIt`.

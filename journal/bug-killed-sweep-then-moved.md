# Open: a copy that is moved after a kill in the sweep is set aside

**Showed.** `get` is killed between putting a new version in place and removing the old one. The folder is then copied to
another disk, or restored. The next run sets the old version aside. Nothing is lost or read again, and a warning names the
place.

**Found by.** A tester of operations, attacking the fix of moved-copy-is-set-aside.

**Cause.** The old version's hashes go just before the exchange, and the move changes every stamp. So nothing shows that the
files are mete's.

**Fix.** None was tried. Going by size and mtime alone could delete a user's file. The old record would have to outlast the
sweep, which adds a state to the one step that must be right after any crash.

**Cost.** A second copy, until the operator deletes it.

**Test.** `TestACopyThatIsMovedAfterAKilledSweepIsNotSetAside`, which is expected to fail.

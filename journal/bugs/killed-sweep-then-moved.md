# A copy that was moved after a kill in the sweep was set aside

**Showed.** `get` was killed between putting a new version in place and removing the old one. The folder was then copied to
another disk, or restored. The next run set the old version aside. Nothing was lost or read again.

**Found by.** A tester of operations, attacking the fix of moved-copy-is-set-aside.

**Cause.** The old version's hashes went just before the exchange, and the move changed every stamp. So nothing showed that the
files were mete's.

**Fix.** The old version's record stays in the state folder until the sweep is over. A run that finds files unswept holds them to it, and those
that match are removed. Nothing else reads that record, so the exchange has no new state to get right.

**Cost.** One more rename for each version, and a read of the old one in this rare case.

**Test.** `TestACopyThatIsMovedAfterAKilledSweepIsNotSetAside`, which fails without the fix. It also checks that an edited file is still set aside.

# After a blame, a rerun of the same job endorsed nothing

**Showed.** A member that had blamed a hash signed a done message with no list of roots. If the vault was then mended and the same job finished, it signed no other. So its partners could not convince a latecomer.

**Found by.** A model tester, who read the core. It was shown in a test of one peer, and not on a real fleet.

**Cause.** Each member had one done message for each job.

**Fix.** One that endorses a list replaces one that endorses none. A key still has at most two.

**Test.** `TestAFarewellAfterABlameGivesWayToOneThatEndorses`.

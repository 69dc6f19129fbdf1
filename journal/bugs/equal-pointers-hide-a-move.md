# Two moves in a row could have the same length

**Showed.** Behind a mirror on nginx, an agent missed a rollback through 30 checks. The two pointers had one second and one size.

**Found by.** A model tester, at the same time as [a trial](../night-begins.md) showed it. No release had the bug.

**Cause.** The padding went by the serial, which follows the clock.

**Fix.** It goes by the last pointer's length. In 300 pairs of moves, none now has equal sizes.

**Test.** `TestSixteenMovesInARowDifferInLength` in internal/publish.

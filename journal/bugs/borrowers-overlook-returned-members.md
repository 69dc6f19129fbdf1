# After an outage, followers that borrow ignore the members for a long time

**Showed.** Ten followers took nothing from three finished members for 134 s after an outage of 175 s, and for 290 s after one of 340 s.

**Found by.** A model tester, at e4c7020e.

**Cause.** Each follower fills its four loans with other followers, which have nothing. Only the end of a round drops such a loan, and each round that brings no piece is twice as long as the last.

**Open.** A round should grow only for a loan that is waiting for bytes.

**Test.** `TestABorrowerGoesOnSoonAfterItsLenderReturns` in internal/lend is expected to fail.

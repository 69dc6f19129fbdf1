# After an outage, followers that borrow ignore the members for a long time

**Showed.** Ten followers took nothing from three finished members for 134 s after an outage of 175 s, and for 290 s after one of 340 s.

**Found by.** A model tester, at e4c7020e.

**Cause.** Each follower fills its four loans with other followers, which have nothing. Only the end of a round drops such a loan, and each round that brings no piece is twice as long as the last.

**Fix.** A round grows only if some loan has waited for one answer for half of it, as on a slow link. A lender that has nothing says so at once.

**Test.** `TestABorrowerGoesOnSoonAfterItsLenderReturns` in internal/lend.

# One hostile follower could hold every loan

**Showed.** A liar opened six loans at each of three agents, and replaced each after 45 s. After 210 s an honest follower had no byte of its part.

**Found by.** A model tester, at e4c7020e.

**Cause.** A borrower gives way to a newcomer only once its call is old enough, and the borrower chooses how old its calls get.

**Fix.** One slot goes by lot among the callers that find none. See [the choices](../places-by-lot.md).

**Test.** `TestOneFollowerCannotKeepEverySlot` and `TestLotsLetSlowBorrowersGetWholePieces` in internal/lend.

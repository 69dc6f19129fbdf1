# One hostile follower can hold every loan

**Showed.** A liar opened six loans at each of three agents, and replaced each after 45 s. After 210 s an honest follower had no byte of its part.

**Found by.** A model tester, at e4c7020e.

**Cause.** A borrower gives way to a newcomer only once its call is old enough, and the borrower chooses how old its calls get.

**Open.** A newcomer needs a chance of a slot whatever the holders do.

**Test.** `TestOneFollowerCannotKeepEverySlot` in internal/lend is expected to fail.

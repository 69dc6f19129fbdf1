# After one passing error, an agent denied that it had a kept release

**Showed.** The agents had no descriptors for 5 s, just as a follower first asked for an old release. They then refused it for as long as it kept asking.

**Found by.** A model tester, who read internal/lend.

**Cause.** The lender kept the result of opening a version, even a failure, and each refused call renewed it. The seal's table was kept in the same way, and a read that failed for want of descriptors marked the version as rotten.

**Fix.** A failure to open is forgotten after 10 s, only a table that was read is kept, and a lack of descriptors or memory condemns nothing.

**Test.** `TestAKeptReleaseIsOpenedAgainAfterAFailure` in internal/lend.

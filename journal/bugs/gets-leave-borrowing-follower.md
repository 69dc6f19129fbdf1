# Finished `get`s leave a follower that is borrowing from them

**Showed.** A follower with `--include` was paused for 6 s in mid-sync. All three members exited meanwhile, and it waited without end.

**Found by.** A model tester, at e4c7020e.

**Cause.** A node stays for borrowers only while some write to one has ended within the last two seconds. Package leave, which has the rule for followers, knows nothing of loans.

**Open.** An open loan should count as a follower that is fetching.

**Test.** `TestAGetStaysForABorrowerThatStalls` in internal/fleettest/nightly is expected to fail.

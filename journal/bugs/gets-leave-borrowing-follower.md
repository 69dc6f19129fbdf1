# Finished `get`s leave a follower that is borrowing from them

**Showed.** A follower with `--include` was paused for 6 s in mid-sync. All three members exited meanwhile, and it waited without end.

**Found by.** A model tester, at e4c7020e.

**Cause.** A node stays for borrowers only while some write to one has ended within the last two seconds. Package leave, which has the rule for followers, knows nothing of loans.

**Fix.** A lender counts a borrower as fetching until that says it has nothing more to ask for, which is a new word in a loan. If a call ends without that word, the lender stays for 30 s, as for any follower whose link has broken.

**Test.** `TestAGetStaysForABorrowerThatIsAwayForAMoment` in internal/fleettest/nightly, and `TestALenderIsSoonFreeOfABorrowerThatHasFinished` in internal/lend.

# One follower stalled status

**Showed.** It printed nothing for minutes.

**Found by.** A model tester, on the guards.

**Cause.** It waited for every address that followers named.

**Fix.** A refresh is bounded in time. Addresses that only followers name have their own lane and a smaller cap.

**Cost.** Such a follower can still delay it by about three times `--timeout`.

**Test.** `TestAFollowerThatNamesThousandsOfDeadAddressesStallsNoRefresh`.

# A member that was killed in mid-roll held those whom it had yet to call

**Showed.** In the simulated night 8104796, one of eight peers is killed 8.7 s after its `done`, and three others never exit. Four saw it finish, and three may lie.

**Found by.** The simulator, in one of 20,000 new nights.

**Cause.** A `Roll` named no member whose word its sender had, on the ground that such a member answers for itself. So only two of the four said what they had seen.

**Fix.** A word counts as seeing its giver finish, and such members are named too. They come last, so that a list which is cut short loses none of the others.
No rule for leaving has changed: more members than can lie must name it, its port must refuse for ten minutes, and it must not have been in need since.

**Cost.** A `Roll` is longer, by about two bytes for each word that its sender has: under 2 kB among 800.

**Left.** A witness speaks once to each member, so what it sees afterwards is not passed on. That is part of [stopped-peer-holds-fleet](stopped-peer-holds-fleet.md).

**Test.** `TestAKilledMemberThatEnoughSawFinishHoldsNobody` and `TestARollNamesMembersThatHaveGivenTheirWord`, which both fail without the fix.

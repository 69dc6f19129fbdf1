# Slow loans held back a member with an overdraft

**Showed.** A lone member with `--overdraft all` took 114 s beside slow lenders, and 9 s with none.

**Found by.** A model tester.

**Cause.** A lone member read nothing while loans came, since its share would finish nothing. With an overdraft that is untrue.

**Fix.** Loans do not hold back a member that may use its overdraft now. So such a member can pay for pieces that it could have borrowed.

**Test.** A row of `TestNothingIsBoughtThatTheFleetHas`.

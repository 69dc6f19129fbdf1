# Finished `get`s left while borrowers still waited for a slot

**Showed.** Three `get`s with `--join`, and 24 more that each included one file. The members exited, and two to five of the 24 never finished. There was no fault, and e4c7020e passed.

**Found by.** A model tester, who read internal/lend.

**Cause.** A refusal left no mark at the lender, and the borrower spent most of its calls on nodes that had nothing. The 30 s that every lender once stayed had hidden that.

**Fix.** One rule covers every call that ends while the lender has more to give. The lender expects that borrower by name, and the borrower gives a quarter of its calls to such lenders, the oldest first.
The first try covered only refusals. Its test then showed the same gap for a loan that was dropped as slow.

**Test.** `TestALenderIsBusyUntilEveryBorrowerThatFoundNoSlotHasFinished` in internal/lend.

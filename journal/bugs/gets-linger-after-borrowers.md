# A finished `get` can stay 30 s longer, after followers have copied a part

**Open.** e4c7020e does not have the bug.

**Showed.** With two to four followers that gave `--include`, and no fault, some `get`s stayed about 28 s after the whole fleet was done, in 7 runs of 11. They exited with 0.

**Found by.** A model tester, who read the mend of [gets-leave-borrowing-follower](gets-leave-borrowing-follower.md).

**Cause.** A lender waits 30 s for any borrower whose loan has ended without the word "content". A borrower also hangs up without that word when it has enough lenders, drops a slow one, or finishes with requests still out.

**The mend that is needed.** A borrower that ends a loan by its own choice should say so, and the lender should read that even while its replies are blocked. The earlier mend stays, since the bug that it ended left followers waiting for ever.

**Test.** `TestASlowLenderIsSoonFreeOfABorrowerThatHasFinished` is expected to fail.

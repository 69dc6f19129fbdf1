# A finished `get` stayed 30 s longer, after followers had copied a part

**Showed.** With two to four followers that gave `--include`, and no fault, some `get`s stayed about 28 s after the whole fleet was done, in 7 runs of 11. They exited with 0.

**Found by.** A model tester, who read the mend of [gets-leave-borrowing-follower](gets-leave-borrowing-follower.md).

**Cause.** A lender waits 30 s for any borrower whose loan has ended without the word "content". A borrower also hangs up without that word when it has enough lenders, drops a slow one, or finishes with requests still out.

**Fix.** A borrower that has every piece calls its recent lenders to say so. See [the choices](../places-by-lot.md).

**Test.** `TestGetsExitSoonAfterTheirBorrowers` in internal/fleettest/nightly, and `TestASlowLenderWaitsOnlyForABorrowerThatIsUnfinished` in internal/lend.

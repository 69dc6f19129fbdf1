# A node lends a rotten piece again and again, and never repairs it

**Showed.** A follower with `--include` had 597 of 600 chunks after 100 s, and the copy of its only lender was still damaged.

**Found by.** A model tester, at e4c7020e.

**Cause.** A node lends the bytes of its running job without hashing them. The borrower rejects them and hangs up, and a loan has no message that would say why.

**Fix.** The lender hashes what it sends. If that does not match the seal, it answers `later` and has its core check the piece, which starts the usual repair. The core forgets the roots of a finished pack's files, so those are read from the seal's table.

**Test.** `TestALenderRepairsARottenPieceThatABorrowerAsksFor` in internal/fleettest/nightly.

# Stricter faults cost a peer its own reads

**Showed.** Half or all of a lone peer's saved chunks were bought again.

**Found by.** A model tester, on the manual.

**Cause.** The crash rule recorded no own reads.

**Fix.** It records a BLAKE3 hash of each extent that has no borrowed chunk. The root would not do, since a liar can match XXH3 and its bytes may come to lie in the read's place. That costs one more hash of what the peer reads.

**Cost.** The time has not been measured.

**Test.** `TestAChainOfRunsBuysNoOwnReadAgainAndInheritsNoForgery` and `TestTheDirectRuleKeepsWhatThePeerReadUnderAnotherRule`.

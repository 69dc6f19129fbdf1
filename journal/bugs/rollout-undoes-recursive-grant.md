# Under a default ACL, a recursive grant was lost at a switch

**Found by** a model tester.

**How it showed.** A group that `setfacl -R` had let in could not read the waiting release, or any later one.

**Cause.** Only the changed version's table said that its entries were free of the default ACL's limit.

**Fix.** The line for the tree names that ACL with `despite`, and the tables no longer change. See [the design](../access-as-a-side-effect.md).

**Test.** `TestARecursiveGrantUnderADefaultListHoldsInEveryVersion` and `TestARecursiveCommandThatIsSeenInPartsBecomesOneRule`.

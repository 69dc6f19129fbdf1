# A slow `chmod -R` did not hold for later names

**Found by** a model tester.

**How it showed.** The overrides had dozens of lines, and a folder of the next release was open.

**Cause.** Each look was judged alone, so the lines of an earlier look never counted towards a rule for the tree.

**Fix.** `joinLines` replaces the lines with one rule once they give a folder and all below it one value. See [the design](../access-as-a-side-effect.md).

**Test.** `TestARecursiveCommandThatIsSeenInPartsBecomesOneRule`.

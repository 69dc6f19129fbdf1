# A program that first came as 744 stayed so when the source made it 755

**Found by** a model tester, on the fixes to the disk. Release dea0d410 has it too.

**Cause.** A file that became a program was owed x only where it was owed r, and not where it had r.

**Fix.** It is owed x for all who may read it. A copy that is 744 already has no such record, and needs one `chmod`.

**Test.** `TestAProgramThatOnlyItsOwnerCouldRunOpensWithTheSource`.

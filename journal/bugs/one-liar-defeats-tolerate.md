# One liar defeated `--tolerate`

**Showed.** A member that claimed 1,000 followers and listed none made every wait time out.

**Found by.** A model tester.

**Cause.** One member's word set a flag for the whole view.

**Fix.** A member that withholds its roll, or alone names silent nodes, is itself behind, and nothing more follows. See [who-is-in-the-fleet.md](../who-is-in-the-fleet.md).

**Test.** `TestAMemberThatWithholdsItsRollIsNotCurrent`, and `TestALiarsRollAffectsOnlyTheLiar`.

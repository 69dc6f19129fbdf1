# Status ignored that the fleet had another roster

**Showed.** With an old roster, `--wait` exited with 0 while a new member had failed.

**Found by.** A model tester, on the operator's tools.

**Cause.** The difference was used only to skip accusations.

**Fix.** It is shown in every form of output, and blocks `--wait`. Status also follows its roster file as that changes.

**Cost.** None.

**Test.** `TestWaitFailsUnderAnOutdatedRosterUntilThatIsReplaced`.

# Ending a rollback reopened a copy that had been closed meanwhile

**Found by** a model tester, on the fix of [rollback-opens-next-release](rollback-opens-next-release.md).

**How it showed.** An operator rolled back, ran `chmod 700` on `current`, and then removed the link. The version that
came back had mode 755, and so had all later ones.

**Cause.** Only a new version took its access from the one that was rolled back to.

**Fix.** The agent records a rollback when it sees it. Whichever version is shown next is closed wherever the operator
had closed that one.

**Cost.** If the operator turns the link, that takes up to five seconds. A rollback that begins and ends while no agent runs is not seen.

**Test.** `TestWhatWasClosedDuringARollbackStaysClosedWhenThatEnds`.

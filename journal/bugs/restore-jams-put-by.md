# A restore after a kill could jam an output for good

**Showed.** `get` was killed while it put the last job by. Then a backup was restored over the state folder, or 0790001 ran once. Every later run failed with "file exists".

**Found by.** A tester of operations. 0790001 did not have it.

**Cause.** To finish the move, each file went to the folder `leaving`, which had one of that name already.

**Fix.** If any name is in both places, `leaving` is kept as an earlier job of its own, and the job in place stays.

**Cost.** None.

**Test.** `TestAJobThatIsBothLeavingAndInPlaceJamsNothing` fails without the fix.

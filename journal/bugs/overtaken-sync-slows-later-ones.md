# After one sync was overtaken, every later sync spun before done

**Showed.** A sealed sync was stopped in a large file, and the next release had other bytes there. Each later sync took 281 s of processor time with 64,000 pieces.

**Found by.** A model tester.

**Cause.** The stopped job's reads became guesses about the new version. Each wrong guess left a retraction for good, and each fact was compared with all of them.

**Fix.** A sealed job takes no guess from another version that it can find by its roots, and a wrong guess needs no retraction. Neighbouring retractions are read as one, which shrinks logs that are long already, and they are found by offset.

**Test.** `TestAGuessThatProvesWrongLeavesNoRetraction`, `TestALogsNeighbouringRetractionsAreReadAsOne` and `TestTheRetractionsOfARangeAreFoundWithoutLookingAtTheRest`.

# A new copy of an unfinished file cost the original its saved chunks

**Showed.** Three peers bought 211 to 385 of about 860 saved chunks again.

**Found by.** A model tester, on the core.

**Cause.** [An earlier fix](renamed-file-is-rebought.md) pairs the twin with the old file by its hash. The doubt about that guess was kept by the old file, and so fell on the original too.

**Fix.** The import takes unchanged files from all bases first, and guesses in a second pass.

**Cost.** A night with changes compares its lists of files once more.

**Test.** `TestSavedPiecesStaySettled`.

# Markers that changed nothing delayed the next real one

**Showed.** After eight releases outside the selection, a real one waited 55 times `--every`.

**Found by.** A model tester, on agents over many releases.

**Cause.** Each counted as a false alarm, and doubled the wait.

**Fix.** Signs with a value that has not been seen before reset the wait. Mirrors that disagree only go back and forth, and are still put off.

**Cost.** A listing for each new marker.

**Test.** `TestANewMarkerIsHeededAtOnceAfterManyThatChangedNothing`.

# If a release has lost an object, a few `get`s fail and the rest wait

**Showed.** Of ten members, those whose turn it was to read the object failed and named it. Five or six others still waited at 99.9% after 150 s.

**Found by.** A model tester, at e4c7020e.

**Cause.** A waiting peer asks the vault about each file that it lacks, but stops only for a denial. A repository also gives one error for a missing object and for the refusal that a sound object gives to that question.

**Open.** A waiting peer should stop for any answer that would have stopped it as the file's reader.

**Test.** `TestEveryGetStopsIfItsReleaseHasLostAnObject` in internal/fleettest/nightly is expected to fail.

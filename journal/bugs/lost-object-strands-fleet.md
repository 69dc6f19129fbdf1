# If a release has lost an object, a few `get`s fail and the rest wait

**Showed.** Of ten members, those whose turn it was to read the object failed and named it. Five or six others still waited at 99.9% after 150 s.

**Found by.** A model tester, at e4c7020e.

**Cause.** A waiting peer asks the vault about each file that it lacks, but stops only for a denial. A repository also gives one error for a missing object and for the refusal that a sound object gives to that question.

**Fix.** A waiting peer also stops if the repository twice says that an object is missing, provided that it serves others. A refusal of a byte past the end of a sound object no longer counts as a loss.
A peer used to ask only if it had seen another exit. About one fleet in ten showed that the readers can fail before they have met anybody, so a peer also asks once it has been deserted for a minute.
That costs a node which waits for late peers up to one request a second, once for each file that it lacks.

**An object that is cut short** gives the same refusal as a sound one, so at first only its readers failed. The refusal states the object's size, which now counts. If it states none, or too small a one, one `HEAD` for the object decides.

**Test.** `TestEveryGetStopsIfItsReleaseHasLostAnObject` in internal/fleettest/nightly.

# A seal with another piece size dropped saved chunks

**Showed.** Each peer dropped 60 to 152 of some 440.

**Found by.** A model tester, on whole fleets.

**Cause.** A seal's versions follow its piece size, and parts of pieces needed an equal version.

**Fix.** Such parts are kept as borrowed, and the seal judges each piece once it is whole.

**Cost.** The time has not been measured.

**Test.** `TestFilesAreFoundByTheirContent`.

# A node that is stopped while it reads the list of files keeps none of it

**Showed.** Seven runs of 8 s each, on a throttled vault, read 553 chunks of a release that has 199. The seventh got no further than the first.

**Found by.** A model tester, at e4c7020e.

**Cause.** A part of a seal is read into memory in one call, and is kept only once all of it has come.

**Open.** What arrives should be appended to a file, and the next run should resume from its length.

**Test.** The case `stopped-node-rebuys-file-list` of `TestNothingIsBoughtThatTheFleetHas` in internal/fleettest/nightly is expected to fail.

# A new run of `stage` fails a host whose last peer was cut off

**Found by** a model tester, on `mete stage`.

**How it showed.** Within 30 s of the stop, that host failed with "address already in use".

**Cause.** Only a peer that is launched again within one run waits for its forerunner.

**Fix.** Open. To wait always would put off every true refusal by 44 s, so the forerunner should be
recognised.

**Test.** `TestANewRunWaitsForThePortOfTheLastRunsPeer`, which is marked as expected to fail.

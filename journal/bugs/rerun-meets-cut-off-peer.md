# A new run of `stage` fails a host whose last peer was cut off

**Found by** a model tester, on `mete stage`.

**How it showed.** Within 30 s of the stop, that host failed with "address already in use".

**Cause.** Only a peer that is launched again within one run waits for its forerunner.

**Fix.** To wait always would put off every true refusal by 44 s. So each peer locks its key's file, and touches
it whenever it hears from its coordinator. The next peer waits while that file is locked and untouched.

**Cost.** A run that meets a live one is refused up to two seconds later.

**Test.** `TestANewRunWaitsForThePortOfTheLastRunsPeer`.

# On S3, a wrong clock had a single object denied

**Showed.** The peer's clock was hours from the store's. A tree was synced, but `get` of one object ended with "check this peer's credentials".

**Found by.** A tester of the connectors, by reading, and then the test below.

**Cause.** The store's code for that, `RequestTimeTooSkewed`, is in the body, and the answer to a `HEAD` has none.

**Fix.** A denial of a request that was signed over four minutes from the answer's `Date` is not final. The SDK signs the next by the store's clock. A source excuses 16 of those.

**Cost.** With such a clock, a true denial takes one more request.

**Test.** `TestAHeadThatIsDeniedForThisMachinesClockIsSignedAgain` fails without the fix.

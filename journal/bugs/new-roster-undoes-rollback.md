# A new roster undid the operator's rollback

**Showed.** After `mete fleet add`, every agent switched back to the withdrawn release.

**Found by.** A model tester, on agents over many releases.

**Cause.** Only the running job knew that the link had been turned.

**Fix.** The agent records where it last pointed the link. If that has been turned, a job of the same release leaves it, and reports `failed`.

**Cost.** A restart no longer undoes a rollback either. Removing the link does.

**Test.** `TestARollbackStandsUntilTheNextRelease`.

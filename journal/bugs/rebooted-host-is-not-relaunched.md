# A host that was shut down in good order failed for good

**Found by** a model tester, on `mete stage`.

**How it showed.** `SIGTERM` to a peer ended the run, where `SIGKILL` did not.

**Cause.** The peer reported the signal as a failure.

**Fix.** A signalled peer sends no `End`, and so counts as lost.

**Test.** `TestAPeerThatIsStoppedFromOutsideIsNotFailed`.

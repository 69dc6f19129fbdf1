# A --prepare that was added while a release waited was skipped

**Showed.** The operator added the flag during a roll-out, and the agent later switched without running the command.

**Found by.** A model tester.

**Cause.** The lack of a mark stood for having passed, and no mark is made without the flag.

**Fix.** A pass is recorded. A version with no such record that has never been in use is marked, and the command runs on it.

**Test.** `TestACommandThatIsAddedWhileAReleaseWaitsIsRunOnACopyOfItsOwn`.

# --prepare wrote into the version in use through a link from an earlier run

**Showed.** A sync was resumed with the flag added, and the command's write showed in `current`.

**Found by.** A model tester.

**Cause.** Links were ruled out only when a file was imported.

**Fix.** Before the command runs, the version gets its own copy of each file that has another name.

**Test.** `TestACommandThatIsAddedWhileAReleaseWaitsIsRunOnACopyOfItsOwn`.

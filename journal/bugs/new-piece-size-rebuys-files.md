# A new piece size cost a renamed file

**Showed.** All 500 of its chunks were bought again.

**Found by.** A model tester, on agents.

**Cause.** Only a file of the same name was cut anew.

**Fix.** So are files whose names have gone, or whose size a lacking file has.

**Cost.** The time has not been measured.

**Test.** `TestFilesAreFoundByTheirContent`.

# A deleted local file came back, if a hotfix had been in use while the version waited

**Showed.** The file was in `current` again. A file that had become a folder was not carried either.

**Found by.** A model tester, who read the mends of the agent at a75a0f86.

**Cause.** Only copies that had come from the version in use were dropped, and only after the paths had been judged.

**Fix.** A version that has never been in use first drops each untouched copy that the version in use lacks.

**Test.** `TestACatchUpFollowsTheVersionInUse`.

# An agent that started while the seal was denied exited

**Showed.** The tree was served, and its seal got 403, as one does that is uploaded with the wrong mode. An agent that was running waited. One that started then exited with 1.

**Found by.** Reading the code, and then the test below.

**Cause.** A denial at the first look is taken for wrong credentials, and this one looked like any other.

**Fix.** What is wrong with a tree that could be listed is waited out, at the first look too.

**Cost.** None.

**Test.** `TestAFreshAgentWaitsForASealThatIsDenied`, which fails without the fix.

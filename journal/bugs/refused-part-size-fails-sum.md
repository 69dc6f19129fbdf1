# One refused request for a part's size made a sound copy fail its sum

**Showed.** S3 answered the `HEAD` for part 1 of a multipart object with 503, once. The copy was right, but failed its ETag's sum. 0790001 finished.

**Found by.** A tester of the connectors. The mend of [idle-agent-asks-for-parts](idle-agent-asks-for-parts.md) caused it.

**Cause.** With its error, `partSizes` returned the sizes that it had so far, as `0,0,0`. Those were remembered, and the next attempt took them.

**Fix.** It returns no sizes with an error, so none are remembered. That costs nothing.

**Test.** `TestAPartsSizeThatWasRefusedIsAskedForAgain` fails without the fix.

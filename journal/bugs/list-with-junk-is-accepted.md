# A list with junk after it is accepted from a peer

**Showed.** By the code, such a list defeats the next night's patch. It cannot change a copy.

**Found by.** A model tester, at a497ffdd.

**Cause.** The hash was of the unzipped text, and unzipping ignores what follows the stream.

**Fix.** The stream must use up the list; see [the decision](../sections-wait.md).

**Test.** `TestAPatchThatGivesAnotherListingIsNotBelieved` in internal/seal.

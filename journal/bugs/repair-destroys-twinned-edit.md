# A repair destroyed an edit in a tree that had a twin

**Showed.** An edit that kept its file's size and time was replaced and not set aside.

**Found by.** A model tester, at e4c7020e.

**Cause.** A touched file was not hashed if its count of links showed another name. That name was the twin's, which is removed without a look.

**Fix.** Links are no longer counted. A touched file is hashed unless another published copy, or the stage, is seen to have that very file under its name.

**Test.** `TestAnEditIsInDoubtWhateverElseLinksToItsFile`.

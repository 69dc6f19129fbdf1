# A sealed tree whose only bytes were its marker's never finished

**Showed.** Every sealed file was empty, and the marker had five bytes. Three peers stayed at 0%, and said nothing.

**Found by.** A tester of the vault's clients.

**Cause.** The marker's roots were learnt only if the seal's table had a page.

**Fix.** They are learnt in every job under the seal rule.

**Cost.** None.

**Test.** `TestASealedTreeWhoseOnlyBytesAreItsMarkersIsCopied`, which hangs without the fix.

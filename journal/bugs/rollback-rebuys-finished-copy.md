# A rollback bought what the finished copy held

**Showed.** 204 of 400 chunks were bought again, as many as an abandoned release had saved of a file of the same size.

**Found by.** A model tester, on the check of the promises.

**Cause.** The abandoned job was the newest base, so its bytes were taken as a guess, and the finished copy was passed over.

**Fix.** Guesses [come last](twin-file-drops-saved.md), and the other bases are indexed for a file that is only guessed.

**Cost.** None beyond that fix.

**Test.** `TestAGuessDoesNotDisplaceTheFinishedCopy`.

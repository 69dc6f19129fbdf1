# One lying node forged a file that had a SHA-256

**Showed.** Under `--faults crash`, an honest node took a forged file and its hash from one liar, and exited with 0.

**Found by.** A model tester, at e4c7020e.

**Cause.** The hash that should catch a liar came in the liar's own listing.

**Fix.** Shared listings are [deleted](../each-node-lists.md). Each node lists for itself.

**Test.** `TestEachCopyIsOfTheTreeThatItsOwnNodeIsShown` fails without the fix.

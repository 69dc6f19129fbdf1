# A node said done with the tree that another account was shown

**Showed.** A vault showed one account a file less. Nodes with other accounts took that listing, and said done without the file.

**Found by.** A model tester, at e4c7020e.

**Cause.** A listing was shared among all readers of one URL, and checked only by samples.

**Fix.** Shared listings are [deleted](../each-node-lists.md). Each node lists for itself.

**Test.** `TestEachCopyIsOfTheTreeThatItsOwnNodeIsShown` fails without the fix.

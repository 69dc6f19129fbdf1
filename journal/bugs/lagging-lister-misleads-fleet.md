# Nodes said done with the listing of a server that lagged

**Showed.** One server behind an address had the new marker before its data. The node that read it listed for the others, and all lacked the new file.

**Found by.** A model tester, at e4c7020e.

**Cause.** An equal marker at an equal address passed for proof of an equal tree.

**Fix.** Shared listings are [deleted](../each-node-lists.md). Each node lists for itself.

**Test.** `TestEachCopyIsOfTheTreeThatItsOwnNodeIsShown` fails without the fix.

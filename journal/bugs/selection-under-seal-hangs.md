# A selection under a seal hung the second night

**Showed.** Peers held every byte, and said neither done nor waiting.

**Found by.** A model tester, on the core where peers may lie.

**Cause.** A pack waited for a page of the seal that had none of its entries, and that page woke nothing.

**Fix.** It waits only for the pages that hold its entries.

**Cost.** None.

**Test.** `TestAPackIsSureOnceThePagesWithItsOwnEntriesHaveCome`.

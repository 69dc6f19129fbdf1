# A full disk ran up a bill without end

**Showed.** Fifty runs on a full disk paid for 5,000 to 25,000 chunks, and gained none.

**Found by.** A model tester, on the disk.

**Cause.** No room was reserved for packs, small files or clones.

**Fix.** A trial allocation finds room for all pieces under way before the vault is asked.

**Cost.** The time has not been measured.

**Test.** `TestAPieceThatWasGivenRoomCanBeSaved`. The case that showed the bug now passes.

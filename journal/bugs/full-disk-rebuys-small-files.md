# A full disk ran up a bill without end

**Showed.** Fifty runs on a full disk paid for 5,000 to 25,000 chunks, and gained none.

**Found by.** A model tester, on the disk.

**Cause.** No room was reserved for packs, small files or clones.

**Fix.** A trial allocation finds room for all pieces under way before the vault is asked.

**Cost.** The time has not been measured.

**Test.** `TestAPieceThatWasGivenRoomCanBeSaved`. The case that showed the bug now passes.

**A second fix.** That case failed once on an overloaded machine, where fifty runs paid for 690 chunks, and then passed six times. The failure was not reproduced. Freeing one block at a time showed no amount of free space at which a piece is bought and not saved.
The likely cause was the clock in `Vault.prepare`: once a piece found no room, the reads that had room got a second and a half, and slower ones were cut off. Under load the first runs did end with megabytes free.
The run now starts no more reads, and waits up to 20 s for those that are out. Without a limit a stalled vault would hide the error.
`TestASlowReadThatHasRoomOutlastsOneThatHasNone` failed before.

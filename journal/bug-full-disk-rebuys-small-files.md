# A full disk ran up a bill without end (open in part)

**Showed.** Fifty runs on a full disk paid for 5,000 to 25,000 chunks, and gained none.

**Found by.** A model tester, on the disk.

**Cause.** No room was reserved for packs, small files or clones.

**Fix.** A trial allocation finds room for all pieces under way before the vault is asked.

**Cost.** The time has not been measured.

**Test.** `TestAPieceThatWasGivenRoomCanBeSaved`. The case that showed the bug now passes.

**Left.** That case failed once on an overloaded machine, where fifty runs paid for 690 chunks, and then passed six times. The failure was not reproduced. Freeing one block at a time showed no amount of free space at which a piece is bought and not saved.
The likely cause is the clock in `Vault.prepare`: once a piece finds no room, the reads that have room get a second and a half, and slower ones are cut off. Under load the first runs did end with megabytes free.
No mend was tried. The run could start no more reads and wait for those, as long as a stalled vault cannot hide the error. `TestASlowReadThatHasRoomOutlastsOneThatHasNone` is expected to fail.

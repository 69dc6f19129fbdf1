# One peer's guess reached the whole fleet, and outlived the hash that was to judge it

**Showed.** Two peers of two said done with a blend of two releases. It took three runs. The first was stopped under a seal made with `--from`. The file then changed and kept its size.
The second had `--checksums` and a new member, and was stopped too. The third had neither. dea0d410 does not have this bug.

**Found by.** A developer, reading the code for [third-change-rebuys-own-reads](third-change-rebuys-own-reads.md). It was then shown on real processes.

**Cause.** [An earlier fix](dropped-seal-rebuys-copy.md) tries part of a file of the same name and size against a new hash. Where nobody lies, those pieces are settled and offered at once.
Only the peer that guessed marked the file as one that needs its hash.

**Fix.** The mark now goes to every peer ahead of any piece, as the mark for single reads does. It is one more of the [doubts](../facts.md#pieces-in-doubt), in place of a special case in the pairing of files.
So the dropped hash can still clear it, and it spares each peer's own reads.

**Cost.** A peer that has only heard the mark doubts all files that have a hash, and not just the one. That matters only if the hashes are then dropped in mid-sync.

**Test.** `TestAGuessThatNoHashHasJudgedReachesNoCopy`.

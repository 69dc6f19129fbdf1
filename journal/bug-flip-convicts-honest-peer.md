# A peer that signs a damaged read counts as a liar (open)

**Showed.** Ten honest peers with a checksum. One bit flipped in one peer's read of a piece, and the other nine convicted it. With one liar declared
and a flip at each of two peers, none of the ten finished, also on a second run. No wrong copy was published.

**Found by.** A tester of the core. [checksums.md](../docs/checksums.md#after-a-mismatch) admitted the first case.

**Cause.** A peer signs a piece on one read, long before its file's sum can be tried. A file with a sum is not read twice, and nobody can tell a signed
flip from a lie. Each such convict uses up one of the declared liars. By argument, one flip and all the declared liars could then win a quorum on a
file with no hash, in a tree that has both kinds.

**Fix.** None yet; only [damaged spot checks](bug-flipped-spot-check-convicts.md) are mended. Reading every signed piece twice would mend it, and
double the bill of the checksum rule over plain HTTP. That was not tried. HTTPS or a seal avoids it, and a higher `--liars` leaves room for it.

**Test.** `TestAReaderOfAFlippedBitIsNotTakenForALiar` is expected to fail.

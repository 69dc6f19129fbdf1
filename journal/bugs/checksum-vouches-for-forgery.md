# A checksum's match could make a false root sure

**Showed.** In one simulated night of 6,024, rot flipped back the very bit that a liar had flipped. The file matched, and the peer took the forgery's
root for the truth. A program that writes the true file over the unfinished copy would do the same. The true bytes then look like damage, and are replaced by the forgery.

**Found by.** A reviewer of [the work that did not land](../unlanded-work.md). It is older than that work.

**Cause.** A checksum is computed from the disk, but a match makes the *recorded* roots sure. Nothing held the one against the other.

**Fix.** Each piece is held against its root as it is fed to the hash (`depot.ReadForSum`). One that differs fails the hash, and is read back and fetched again.
That is so under every rule but the seal's, whose roots need no checksum: under the crash rule a damaged read leaves a false root in the same way.
The first mend kept a quick hash of each provisional piece instead. That missed the crash rule, and a liar can choose a forgery with the same quick hash.

**Cost.** Each piece of a file with a SHA or an MD5 is hashed once more, beside the checksum. The time was not measured. After rot the checksum starts from the file's beginning.

**Test.** `TestAChecksumVouchesOnlyForTheBytesThatWereStored` failed under both rules before the fix. Rot no longer makes a mismatch under the crash rule, so
`TestRotIsNeverBlamedOnTheChecksum`, which is unchanged, stopped catching the planted bug "no reading back before the checksum is blamed".
`TestRotIsNeverBlamedOnTheChecksumOfASealedFile` catches it now. Its first form had all twenty spells of rot of the older test, which ended a run by losing one piece three times; it has one.

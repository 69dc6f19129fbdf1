# A damaged repair that was only jotted down outlived its sum

**Showed.** In a test: a finished copy is deleted and fetched again under a weak sum, so each piece is read once. One is damaged, and the peer is killed before any sync. The next run has `--skip-weak-checksums` and reads twice, but says done with that piece.

**Found by.** A tester of the core, by reading.

**Cause.** A [jotted](slow-sync-pays-twice.md) piece needs no second read. [The check for a repair with another root](refetch-passes-for-finished.md) looks at the journal, which this one never reached.

**Fix.** A jotted piece whose root is not the one that it was last saved with counts as a first read, like the beginning of any piece.

**Cost.** Where reads are made twice, one more read of such a piece.

**Left.** Where reads are made once, that first read is believed once the sum is waived. That is what is open of [unsummed-flip-spreads](unsummed-flip-spreads.md).

**Test.** `TestAJottedPieceThatDiffersFromWhatWasSavedIsReadASecondTime` fails without the fix.

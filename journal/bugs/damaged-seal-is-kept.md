# A seal that arrived damaged was called damaged for good

**Showed.** A bad cache damaged two reads of the trailer. After it was mended, `get --rule seal` read nothing, and said "the seal
is damaged".

**Found by.** An outside test of 0790001.

**Cause.** What was read was kept whether or not it was sound, and believed ever after.

**Fix.** Only what is sound is kept, and what was kept is checked before it is used, since 0790001 may have left it. A running
peer tries a damaged seal again, as in [refused-seal-strands-peer](refused-seal-strands-peer.md).

**Cost.** A seal that really is damaged costs two reads at each look.

**Test.** `TestADamagedTrailerThatWasKeptIsReadAgain`, in which 0790001 calls the seal damaged, and the damaged cases of
`TestAPeerThatMissedTheSealComesBackToIt`. `TestTrailerReadsAreCountedAcrossRunsAndMadeOnce` pinned the bug: it wanted a damaged
trailer never read again. It now wants that of a sound one, and counts each of the other reads exactly.

# Two new versions in one sync cost saved chunks of an unchanged file

**Showed.** When the size of a piece changed twice, a file of 1,000 chunks cost 1,128 reads.

**Found by.** An outside test of 0790001.

**Cause.** Saved chunks that fill only part of a new piece are kept as remnants, and only whole pieces were passed on.

**Fix.** The first job stays a donor, and remnants are passed on too.

**Cost.** None.

**Test.** `TestTwoNewVersionsInOneSyncCostNothingSaved`; on 0790001 it read 44 saved chunks again, under both commands.

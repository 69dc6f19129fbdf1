# One damaged read had a sound seal blamed

**Showed.** A peer read a whole file before it had the seal's table, with one bit flipped. The file failed its sum, the table came during
the second read, and the peer failed, blaming the seal.

**Found by.** An outside test of 0790001.

**Cause.** A piece counted as read twice once its second read was asked for. The table contradicted the first read, and that was taken for
the second failure. A quorum's word was taken the same way.

**Fix.** While a second read is due, `contradict` lets it decide. And under a seal a file that fails its sum waits for the table, which
names the one piece to read again. It used to read all of its own again, saved or not.

**Cost.** None.

**Test.** `TestAFlipBeforeTheSealsTableCostsOnePiece` and `TestAFlipIsNotBlamedOnAQuorumThatComesLate`. Both fail on 0790001.
The simulator's `Draw` now gives CRCs on one night in five, and flips a bit where the reader would not count as a liar. 2,500 nights with a flip
passed, and 700 each with no fast path and a hostile one. Without the wait for the table, 5 of 1,200 read a saved chunk again, all under a seal.

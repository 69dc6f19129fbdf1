# On a disk that could not give back what it was given, a peer bought the same pieces without end

**Showed.** With every read of the copy failing, 300 chunks cost 24,580 in 20 s.

**Found by.** An outside test of 0790001.

**Cause.** A piece that the disk had lost could be read again, and losses were not counted.

**Fix.** A run ends with an error that names the disk at the third loss of one piece, or the third last pass in a row that finds damage. An
agent's waits then go on doubling. A disk that fails all reads [costs nothing](outage-drops-saved.md).

**Cost.** Three overwrites of one piece by another program also end the run, or the agent's attempt.

**Test.** `TestADiskThatKeepsLosingAPieceEndsTheRun` fails without the two counts, when the bill has doubled.

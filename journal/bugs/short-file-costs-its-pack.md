# A short file in an unfinished copy cost its whole pack

**Found by** a model tester, on the disk, at dea0d410.

**How it showed.** One small file on the stage was cut between two runs. The next run bought the sound files of its pack again.

**Cause.** The store dropped the pack as it opened, before the depot could keep its other files by their roots.

**Fix.** The store names the pieces that it has so dropped, and the depot records their files' roots. Each file is held to its root when it is used.

**Test.** `TestAShortFileOfAnUnfinishedCopyCostsNoOtherOfItsPack`.

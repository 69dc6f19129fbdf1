# Each task of a Slurm array stalled for 95 s before its command

**Showed.** With two more tasks pending, the peers were done after 2 s, and the command began after 100.

**Found by.** A tester of the connectors, on Slurm 22.05.

**Cause.** `scancel` then delivers its signal, is told that the job cannot be altered, and tries ten times more.

**Fix.** It is given four seconds, and is run again only while a peer is left. In the background its retries would have signalled the command.

**Cost.** Such a task can still wait five seconds.

**Test.** `TestASlurmJobDoesNotWaitForScancelToGiveUp` fails without the fix, under stand-ins. The finder's case was run again on real Slurm.

# Two Slurm jobs that started together got each other's roster

**Showed.** In 12 pairs of 12, one job or both failed, mostly with "address already in use".

**Found by.** An outside test of 0790001.

**Cause.** Both built their rosters in one folder with no lock, and sent out whatever was there. And `keygen` failed if another process made the key first.

**Fix.** The script holds a lock until it has a copy of its own roster. `keygen` prints the key that won.

**Cost.** The script needs `flock`.

**Test.** `TestSlurmJobsThatStartTogetherKeepTheirRosters` and `TestKeygensThatRaceAgreeOnOneKey`, which fail on 0790001. The case was also run again under Slurm 22.05.

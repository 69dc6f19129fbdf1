# Under Slurm, a relative `--out` started in the job's folder

**Showed.** The copy was in the folder of submission, though the manual says the home folder.

**Found by.** A model tester.

**Cause.** `srun` keeps the working folder, and only ssh starts at home.

**Fix.** The launcher changes to the home folder first.

**Test.** `TestASlurmStepStartsInTheHomeFolder`.

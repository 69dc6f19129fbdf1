# The signal that was to stop the peers cut a Slurm job's command short

**Showed.** A node was cut off for 30 s while the peers were being stopped. Later its command got SIGTERM in mid-run. One that handled that and exited with 0 left the job COMPLETED.

**Found by.** A tester of the connectors, on Slurm 22.05. [The mend for slow nodes](slurm-strands-slow-node.md) brought it.

**Cause.** The script signalled the job. Slurm keeps such a request for a node that does not answer, and then delivers it to whatever steps the job has.

**Fix.** It signals the steps of the peers and their watchers, by their numbers.

**Cost.** It needs `squeue`. At first that lacked `--all`, and a tester of this mend saw a job in a hidden partition wait for good. The stand-in now hides every job.

**Test.** `TestASignalForThePeersThatComesLateSparesTheCommand` fails without the fix, under stand-ins. The finder's case was run again on real Slurm.

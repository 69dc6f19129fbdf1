# The guards against deleting files keep a note of their own

**The problem.** To tell which files a release would remove, `resolve` read the record of the last job, of each archived job, and of each of an
agent's versions. So what a peer asked the vault depended on the store's format and on its archive, and neither could change.

**Options.**

| Option | Result |
|---|---|
| Note only the last release that passed the guards | Fails `TestAStoppedRunDoesNotDisarmTheGuardAgainstCutLists` by design: a stopped run with `--include` would forget the other files. Not built |
| Write the note at each look | An agent that looks in mid-upload would remember temporary files that no copy ever had. Not built |
| Walk the output | It has the user's files too, and takes a system call for each. Not built |
| Add a job's files when it is resolved, and keep only those when it is done | Chosen. It is the set that the records gave |

Package `lastsync` keeps the names as one compressed stream, which is merged with the listing and is never a second list in memory. A night with the
same names writes nothing. For a million names, `BenchmarkAMillionFiles` took 0.54 s and 9 MB to make the note, and 0.18 s and 5 kB to find it unchanged,
on three shared cores. A sync does the second again when it is done.

**What is left.** With no note, as after an upgrade, `resolve` still makes one from the jobs' records. It also reads those for the count of reads,
for the times of writing, and to recall that a fleet had united over its mirrors.

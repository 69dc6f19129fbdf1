# Waits that outlast a restart, with no roster

**The problem.** With no roster, a finished `get` stays for the unfinished nodes that it has seen in the seats. Three ordinary events ended that wait, and stranded a live node:
[a restart of the nodes that waited](bugs/restarted-gets-forget-paused-holder.md), [a new version](bugs/release-forgets-holder.md), and [a slow restart of the node that was waited for](bugs/gets-leave-restarting-holder.md).

**Where to record the holders.** A roster's waits are records in the job's journal. Those end with the job, so they cannot cover a new version. A note beside the output covers both cases.
It is written at most once a second, and only when it changes. It exists only while something is undone.

**How long to wait.** For the same job the wait has no end, as before the restart. A run with `--linger` clears it. For another job it ends ten minutes after the start, and is not passed on to a third job.
So a machine that has vanished delays one later sync. In both cases a port that stays closed for 30 s ends the wait.

**How a node says that it is starting.** Two ways were weighed, and only the second was built.

- It could answer calls with a new message. That needs a job's identity before there is a job, and a third state in every partner.
- It can bind its port and accept nothing. Callers already wait for a silent node, so nothing changes on the wire. Doing that at every start would slow the calls to the nodes of `--join` on each night, so only a run whose note says that partners were waiting does it.

**Costs.** After an interrupted run, a `get` can stay 30 s longer than before, for a holder that has finished and left meanwhile. A rerun on the same version stays for a machine that has vanished, until it is given `--linger`.

**Left.** The note does not name followers. Nor does a node that is killed within a second of meeting a holder remember it.

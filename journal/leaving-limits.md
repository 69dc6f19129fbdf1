# Which stranded nodes are bugs, and which are limits

**The problem.** Seven open issues had a node that never finished or never exited, and `leave` has a special case for each earlier one. We looked for one rule that would replace them. This was done by reading, and none of the three was built.

| Rule | Why not |
|---|---|
| `get` returns at done, and leaves a process that serves until the next run | It would end nearly all of them. Slurm, systemd and containers kill such a process, so it cannot be the default. It is `--detach`, or an agent |
| `Done` names the data and the fault model instead of the job, so "finished" counts across rosters, seeds and seals | A member under the old roster would hear its old partners finish, and leave. But a new member cannot even connect to it, and would then wait for it without end, where today the old member stays until it gets the roster. It needs the excuses that it was meant to replace |
| Wait without end for a member that is still under another roster, which the greeting's terms can now show | It mends a roster that comes over ten minutes late. But a roster that never comes then holds 32 partners instead of one node |

Each case that remains is one of two, and in both the node sees just what it would in a fleet where the opposite action is right.
Either it comes after the others have left, and could finish only by passing its bound on reads. Or its partner has left unseen, and looks like one that is late.

**Mended,** each where the node did have a way to know:
[a late seal's long table](bugs/late-seal-strands-last-nodes.md), [a follower of another mirror](bugs/release-leaves-running-follower.md),
and [a member that is added after the others have left](bugs/new-roster-strands-last-followers.md).

**Moved to the limits:** wiped-after-done-strands, old-farewells-strand-peer, release-forgets-holder, rollback-leaver-holds-fleet, full-disk-loses-farewells, slow-roster-holds-member,
new-roster-strands-last-followers, rekey-strands-hashless-follower and missed-goodbye-fails-wait. Their tests stay, and are expected to fail.
Of these, only slow-roster-holds-member is a choice between two waits, and followers with a hash could often do better, though never surely.

[A later audit](limits-audited.md) moved three of these back to the open bugs.

**For whoever goes on.** A peer that could lend verified bytes across jobs would make most moves needless, and with them the debts in `leave/debts.go`.

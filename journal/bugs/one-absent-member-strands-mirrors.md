# Among liars, the readers of two mirrors never join up while one member is down (open)

**Showed.** Of seven members, two might fail and one was down. Four read one mirror, and two another with other mtimes. None of the six finished. With five and one, the one never finished. A forger in place of the absent member did the same.

**Found by.** A model tester. It is what [the third fix for mirrors](mirrors-mtimes-split-fleet.md) left. In e4c7020e such a fleet waits even with all its members up.

**Cause.** An unfinished node moves to the united job only if more than f members are elsewhere, though absent members also count against its own job. A finished node moves only once every member that it stays for is elsewhere, so one silent member keeps it back.

**Weighed.** Nothing was built.

- To move when stalled with more than ℓ members elsewhere does not reach this case, in which exactly ℓ are.
- To move when stalled with any member elsewhere does. But a fleet that starts slowly is stalled too, so one liar could draw each early member into a job that convicts nobody, and where a lagging mirror's readers vote.
- A finished node that moves while it still stays for an absent member leaves that member with no job to join.

**Left.** A node would have to serve its own job and the united one together. Until then, bring the member back, use a seal, or give the mirrors the same mtimes.

**Test.** `TestReadersOfTwoMirrorsJoinUpThoughOneMemberIsDown` is expected to fail. It also shows the first way on.

# The crew of a small change never forms

**Showed.** With three agents in two regions, nobody read the change until a patience had passed. With a patience of an hour that was a hang. With the default, the stall then added second readers, and a night cost up to 409 chunks for a plan of 318.

**Found by.** `TestTheGuidesAgentsWorkAsWritten`, and `TestTheBillOfARepositoryIsThatOfThePlan` in about one run of 50. No release had the bug.

**Cause.** One volunteer was enough, so the others did not join. But the crew formed only with volunteers from regions that had most of the fleet, so that one went on counting on the others.

**Fix.** A member also volunteers while the crew's regions are too few and its own has no volunteer. A crew that nobody joins counts as formed, a second after most of the fleet has begun.

The bill was first put down to pieces that change hands before the whole table has come. A rule against that changed nothing in the simulator, and was dropped once a trace showed the stall of 8 s.

**Test.** `TestAQuietLaterNightNeedsNoPatience` in internal/sim.

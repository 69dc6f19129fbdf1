# A crew counts on members that do not read

**Showed.** Five nodes with a patience of an hour joined a late seal, and in 2 runs of 8 nobody read two pages of its table.

**Found by.** `TestALateSealDoesNotSplitTheFleet`. No release had the bug.

**Cause.** Two causes fit the logs. A volunteer with much to fetch counted on the members ahead of it, which had left their pieces to the volunteers. And a crew reads on credit, which three of the nodes had spent on the job before. A new node can run out too.

**Fix.** Such a volunteer passes over the other members once it has starved for a second. A member with less than a share of credit left keeps out of crews.
A volunteer can still run out of credit, and only rounds put that right. So there is no crew under a patience of over twice the default, which puts the rounds far off.

**Test.** That test, and the nights with a new agent in `TestAQuietLaterNightNeedsNoPatience` in internal/sim.

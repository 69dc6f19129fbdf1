# A crashed node was forgotten with the nodes that knew it

**Showed.** After a crash and a rolling replacement of four other nodes, `status --wait` exited with 0.

**Found by.** A model tester.

**Cause.** Only a node itself put its entry on a roll, and a node that left took its roll along.

**Fix.** A node that leaves hands its roll to three that stay. See [who-is-in-the-fleet.md](../who-is-in-the-fleet.md).

**Test.** `TestACrashedNodeStaysDownWhileAllOthersAreReplaced`, and `TestMembersHandTheirRollsOnOnlyIfNoneMayLie`.

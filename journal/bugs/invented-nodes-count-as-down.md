# Liars can invent a node that `mete status` counts as down

**Shows.** Two members put one made-up node on their rolls, or a follower introduces itself under a second name and then falls silent under it.
`mete status` counts that node as down until 25 hours after the last lie, so `--wait` fails without a `--tolerate`. No copy is affected.

**Found by** a model, which read [the design of the rolls](../who-is-in-the-fleet.md).

**Two members: an open bug.** A follower has four holders, and hundreds of members may lie, so `status` believes any two. An entry carries no proof that its node ever ran.
If each node signed its introduction, members without a follower's credential could invent none. That needs a chain of up to 8 kB in each entry, and a change on the wire, so it was not built.

**A follower: a limit.** Take two fleets. In the first, an honest follower starts, introduces itself, and crashes. In the second, a liar with a follower's credential sends the same messages, and then no more.
Every other node receives the same bytes in both. The first must count a node as down, so the second does too. Whoever holds a shared secret can do this under any number of names.

**Tests.** `TestTwoLyingMembersInventNoNode` and `TestALyingFollowerInventsNoNode` are expected to fail. The first also shows that one member alone counts only as itself.

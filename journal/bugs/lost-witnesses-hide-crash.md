# `mete status` forgot a crashed node once those that knew it had crashed too

**Showed.** A node crashed. The others were then killed one at a time, and came back with empty disks. `mete status` counted none as down.

**Found by.** A model tester, by reading.

**Cause.** Only the four nodes that a node introduces itself to knew of it, and they handed that on only when they left in order. Where members may lie, they never did.

**Fix.** A node also [hands its roll on while it runs](../rolls-that-outlast-crashes.md). Where members may lie, an heir takes an entry once two members have offered it, and marks it as hearsay (mesh/hearsay.go).
The heirs offer their rolls to each other, so a lost heir gets its entries back within about ten minutes. Liars gain nothing by this:

- One liar cannot give an honest member an entry, since that needs a second member's word. Two that collude could already invent a node, by showing it to `mete status`.
- Hearsay never removes an entry that a member has from the run itself, and never counts towards the members that must vouch for a successor. So liars cannot use honest heirs to hide a crash.

**Cost.** Members that may lie now make the same calls as honest ones, and their agents take up to 3 s to stop. A line of a roll has the new field `hearsay`.

**A limit.** If all the nodes that know of it lose their disks within about ten minutes, nothing is left that shows it ever ran. The fleet is then in just the state that it would have if the node had never started, so no rule can tell the two apart.
Where members may lie, two must be left that tell what they know. With one, the fleet is in the state that it would have if that member had invented the node, and `mete status` shows that member as behind.
A member that lies about its roll counts as one that has lost it, and nobody replaces it, since it cannot be told from one that keeps its roll. More copies would make all this rarer, but cannot rule it out.

**Test.** `TestACrashedNodeStaysDownWhileAllThatKnewItCrashInTurn`, each of whose rows failed before its fix. `TestAnHeirTakesOneMembersWordOnlyIfNoneMayLie` and `TestLiarsGainNothingByHandingOnTheirRolls` guard the two rules above.
`TestACrashedNodeStaysDownWhenAllThatKnowItAreLostTogether` is expected to fail.

# `mete sync` missed a member that waited for its hours

**Showed.** If the agent that was called had the release, a late member went on waiting.

**Found by.** A model tester, on agents over many releases.

**Cause.** An order that found no change was passed only to acquaintances, and members have none.

**Fix.** The agent that gets an order first-hand gives it to every member and to its followers. An idle member gives it to its own followers, and lists nothing. Nobody passes it further, so orders need no numbers.

**Cost.** One call to each node for each order, and a few to each follower.

**Test.** `TestAnOrderReachesThoseThatWaitFromAnAgentThatHasTheRelease`.

# Over very slow links, a peer that had been refilled never saw that the fleet had gone

**Showed.** Two peers of 14 lost their disks as the night ended, and were refilled. The other twelve left, and those two stayed for good.

**Found by.** The simulator, in one of 6,000 nights with faults aimed at the end, once its excuses [had been narrowed](../roll-call.md). A refusal took 6.7 s there.

**Cause.** Calls that [only look whether a member has gone](refilled-peer-never-exits.md) had 4 s, always. Every other limit grows until it is long enough.

**Fix.** They get twice as long as the slowest refusal of this run, up to 30 s.

**Cost.** None where refusals take under 2 s. Where they take over 30 s the peer still stays, and gives way to the next run.

**Test.** `TestRefilledPeersSeeOverSlowLinksThatTheFleetHasGone`, which fails without the fix. The first night now passes.

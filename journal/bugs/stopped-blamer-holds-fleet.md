# A peer that was stopped after it had found the hash wrong kept the others from exiting

**Showed.** One of twelve simulated peers found the hash wrong, and was stopped before the last had begun. Four others never exited; after a kill, none did.

**Found by.** The developer of [stopped-peer-holds-fleet](stopped-peer-holds-fleet.md).

**Cause.** Such a peer has finished, but goes on lacking pieces, and polls for the others' sake. Each poll and each heartbeat took its notice back.

**Fix.** Both have a flag, `Parting`, by which a peer that has every farewell shows that they are no sign of need. One that has blamed the hash now sets it at once, and a heartbeat with it
counts as seeing its sender finish. It is still waited for while it runs, or is silent, until it has given its word.

**Cost.** No message changes its form. A peer of an earlier build still takes such a heartbeat for need.

**Tried.** Marking only the polls. The heartbeats then took the notice back.

**Test.** `TestAMemberStoppedAfterItHasBlamedTheHashHoldsNobodyForGood`, which fails without the fix.

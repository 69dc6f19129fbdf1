# A liar could replay an earlier run's farewells

**Showed.** One version was synced twice on emptied disks. Three liars of 12 handed out the first run's farewells, and the fleet left without a peer that came at 120 s.

**Found by.** An outside test of 0790001. `TestOldFarewellsSendNobodyAway` had shown it before, and had been removed because it failed.

**Cause.** A farewell signs the job, and nothing of the run.

**Fix.** [The roll call](../roll-call.md). A peer that had work to do gives up on no member that nobody has seen in this run, unless most of the fleet is gone.

**Cost.** See there.

**Test.** `TestOldFarewellsSendNobodyAway` is back, and fails if a peer may leave on farewells alone. `TestAFleetThatHadWorkWaitsWhateverLiarsReplay` has the peer an hour late.

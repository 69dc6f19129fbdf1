# `mete status` did not say that a peer waited for the vault

**Showed.** While the vault refused every read, a peer said so only in its log.

**Found by.** A lead of the testers.

**Cause.** Only the core's waits were reported, and the core does not hear of a read that is tried again.

**Fix.** While a piece is being read, and reads have failed for five seconds with none that succeeded, the peer shows as waiting, with the vault's error.

**Cost.** An alert on `mete_waiting` now also fires for a vault that is down.

**Left.** [Before its job begins](../leads.md), `get` is silent.
That breaks no promise, since it is not shown as working.

**Test.** `TestStatusSaysThatReadsOfTheVaultFail` fails without the fix.

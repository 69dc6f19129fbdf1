# One slow buyer of the list keeps the fleet from beginning

**Showed.** Five healthy members idled for 17 to 39 s behind one with a `--download-limit`.

**Found by.** A model tester, at a497ffdd.

**Cause.** Only a node's patience ended its wait, and that assumes a slow vault.

**Fix.** The second node in the queue buys after a second, the third after three, and so on; see [the decision](../sections-wait.md).

**Test.** `TestAStalledBuyerCostsTheOthersASecondOrTwo` and `TestASlowVaultMakesFewNodesBuy` in internal/sections.

# An agent went back to a withdrawn release at a mirror that lagged

**Showed.** An agent that was restarted with a mirror's URL switched to a release that had been rolled back.

**Found by.** A model tester, at e4c7020e.

**Cause.** The agent noted a pointer for each URL.

**Fix.** `resolve.PointerOrder` keeps [one serial for each output](../order-of-pointers.md), for every command and at every URL.

**Test.** `TestAnOutputKeepsToItsPointerAtAnyAddress`.

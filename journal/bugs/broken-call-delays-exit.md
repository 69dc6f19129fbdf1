# A call that broke just before `done` kept the last peer for ten minutes

**Found by** `TestTheFleetWaitsForAPausedOriginalThoughItsCloneIsDone`, once, on an overloaded machine.

**How it showed.** The others had exited, and the last peer stayed for one of them as "finished, but yet to hear that this peer has".

**Cause.** By reading: a partner counted as told only while this peer's own call to it was open. There the clone's calls kept displacing that call, and any reset would do the same.
The partner heard the news on its own call, and left before the other was made again.

**Fix.** A `Release` on the partner's own call also shows that it was told. That may come from a clone, so it only shortens the wait to 30 s of refusals.

At first a later failed call could undo that, as when the partner's exit cuts a handshake short. The real test then still failed 2 runs of 24 on busy cores.
With that mended it failed 1 of 64: the last peer had also asked another to stay for that partner. It no longer does so for one whose own call is open.

**Test.** `TestAPartnerThatLetsGoOnItsOwnCallHoldsAPeerOnlyBriefly` and `TestNobodyIsAskedToStayForAPartnerThatIsStillCalling` in internal/protocol, which failed before.

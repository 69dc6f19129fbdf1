# A notice that reached nobody counted as given

**Showed.** One peer of 48 had its copy, and started 40 s before the rest. They finished, it got a SIGTERM and went without a call, and then the last one finished. 35 never exited.

**Found by.** A tester of [stopped-peer-holds-fleet](stopped-peer-holds-fleet.md).

**Cause.** Each member was called once for as long as the peer stayed finished, whatever came of the call.

**Fix.** A port that refuses a notice is tried again every 30 s. A peer that is about to leave calls every member whose word it lacks, though it has called before: one that has
restarted knows nothing of that. A call that then runs out of time is made again, for as long as the peer stays.

**Cost.** One dial in 30 s for each member that is down, while the roll has not begun. One more call for each pair, if peers that have waited over 30 s are stopped.

**Left.** A member that was silent at the first notice, or has restarted since, is told again only at the stop. If the peer is killed outright, that is the open part of stopped-peer-holds-fleet.

**Test.** `TestANoticeThatMayHaveBeenLostIsGivenAgain`.

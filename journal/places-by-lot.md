# Places by lot, and when a loan is over

Four bugs lay where followers and borrowers meet the nodes that serve them.

## A liar kept every place

A lender has six slots and a host has 16 places for followers. A holder gave way only once its connection was old enough, so a liar that kept replacing its connections never did.

| Option | Why not |
|---|---|
| Each newcomer evicts a holder with some chance | An honest crowd then evicts all the time, and a slow link never gets a whole piece through |
| One such lot in each period, for the first caller | A liar calls just as the period begins |
| A limit for each name | Honest followers may share a certificate, and a liar can make new tags |
| A line | A liar fills it |

**Chosen.** One place goes by a draw among all who are turned away within a period, and the winner has a whole turn. Only the leader of a draw is remembered, so it costs no memory. Nobody gains by timing, and the other places keep their old guarantee.
A lender ranks callers by the name in their certificate first, so a liar with one certificate wins half of the draws however often it calls. A host also takes the place of a guest that has asked for nothing. A host does either only where followers may lie.

**Cost.** The latest holder can lose its place once in a draw. The leader of a lender's draw waits up to 5 s for its answer, but takes a slot that comes free meanwhile.

**Left.** At a host, and at a lender among holders of one certificate or of the fleet's secret, a follower's chance is its part of the calls. So a liar that asks for pieces and calls very often still slows others greatly.
The swarm's places still go by age. A follower that finds none finishes by its visits.

## A lender waited for a borrower that had finished

The first idea was a last word on the loan itself. That fails twice. The lender must read it behind requests that it cannot yet answer. And a borrower that drops a lender does not know that it will not be back:
it drops its only lender after a pause of its own, which would bring back [gets-leave-borrowing-follower](bugs/gets-leave-borrowing-follower.md).

**Chosen.** Once a borrower has every piece, it makes one more call to each lender of the last 90 s. The lender waits for each borrower by name, so one borrower cannot release it from another.
That costs a handshake for each lender. If a lender has just vanished, it can delay the borrower's exit by 2 s, but not its `done`.

## A lone member read its share

With no roster, a node that loans feed reads nothing. For a roster that rule alone would let one liar stop a whole fleet's reads by lending a piece every five seconds.
So a member holds back only while too few members have shown up in its job to finish it. It also looks for lenders after half a second in that state, since its first reads begin after one.
In the tester's case the member read 4 chunks, where it had read 574. A lender that takes seconds to open its list of files still costs those seconds of reads.

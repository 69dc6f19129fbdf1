# One peer of 500 crawled among liars while the rest were done

**Showed.** In `scenarios/attack-800.json` under the checksum rule, on 1fd57f3, one honest peer held 68% at the deadline of 600 s. For six
minutes it gained 1.6% a minute on the same 34 links, while 494 or more were done. The lab turned away 4.3 million dials that night.

**Found by.** A run of that scenario, to measure what other fixes had cost.

**Cause.** That night's logs are gone. We ran it again with each peer's links and dials logged, and also cut down to 96 peers, 36 liars,
10 victims and 10 MB under `ulimit -n 2000`. The lab's relay is full within seconds, as the liars dial again for each place that comes free.
From then on nearly every dial fails, for visits too, so a peer must do with the links that it has. It made poor use of them in three ways.

1. *A liar's offers hid the honest neighbours.* Among 96, one peer gained 1% a minute for over three minutes with five links to finished,
   honest peers. All five were in other regions, and a peer asks abroad only for what nobody offers nearby. Its one near neighbour
   lied: it offered everything, and dripped. This is the likeliest cause of the first night.
2. *A finished peer hung up on one that it was feeding.* It had called that one, which had no other link, and dropped the call after
   its lease of 8 s because it brought nothing.
3. *A peer hung up before it had dialled.* It passed over a neighbour that gave little, and closed that link at once.

The backstop also rested for longer and longer: see [failed-dials-stretch-backstop](failed-dials-stretch-backstop.md).

**Fix.** The lab is as it was.

1. Where peers may lie, a peer that has gone hungry for 5 s beside near offers asks finished neighbours further away for those pieces too
   (`doubtOffers`). If a drip is the best that it has known, hungry means two minutes to go, and no link that answers within a second.
2. A finished peer keeps up to four of its calls until the other side is done.
3. A neighbour that is passed over keeps its link until the ring has another.

**Cost.** Such a straggler takes the rest of its copy across regions. A few links stay open for longer.

**Test.** `TestOffersThatAreNotKeptDoNotHideNeighboursAbroad`, `TestAFinishedPeerStaysWithOneThatItHasFoundAtWork` and
`TestPeersKeepTheirNeighboursUntilTheyCanDialOthers`, with the simulator's fault `no-dials`. Each fails without its fix, and each fix is a planted bug.
[journal/performance-history.md](../performance-history.md#300-liars-of-800-with-all-attacks-at-once) has every night of 800.

**Tried.** The third fix came first, and alone did not mend it. To ask *any* far neighbour for such pieces, finished or not, took the
simulated night of all attacks from 1.67 floors to 2.14. To go by hunger alone missed a peer that was fed a drip from its first second.

**Left.** A peer that has no honest link, and to or from which no connection can be made, is cut off, and waits until one can. That breaks no promise, as no message can reach it. Among 96 that
happens: the relay there can go for minutes without a free place. These are all our runs of 96, on a busy machine, with a deadline of 300 s:

| Open files | Code | Outcome |
|---|---|---|
| 2,000 | with only the third fix | 59 of 60 done; the straggler of cause 1 |
| 2,000 | with a draft of the first | stopped at about 280 s with 58 done; one of the two showed cause 2, and one had only liars |
| 2,000 | with all | **none done:** six to eight peers had no honest link all night, so more than f were gone. A second run ended in 143 s |
| 2,100 | with all | ended in 215, 42 and 60 s. In the first, the two last peers whose logs we read had no link for three minutes |

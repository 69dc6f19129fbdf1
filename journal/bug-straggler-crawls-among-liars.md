# One peer of 500 crawled among liars while the rest were done

**Showed.** In `scenarios/attack-800.json` under the checksum rule, on 1fd57f3, one honest peer held 68% at the deadline of 600 s. For six
minutes it gained 1.6% a minute on the same 34 links, while 494 or more were done. Five others were slow too, and two whose logs we read
finished soon after they gained links. The lab turned away 4.3 million dials that night.

**Found by.** A run of that scenario, to measure what other fixes had cost.

**Cause.** Not proved, as that night's logs are gone. We found two things that together would explain it.

*The lab's relay was full.* With 20,000 open files it carries 7,472 connections for 800 peers. By our estimate the rings and the liars'
calls want about 7,000 before any visit, and the liars dial again at once for each place that comes free. A peer then can neither find a
neighbour nor make a visit: it is cut off but for the links that it has. A peer that is fed a drip calls another every 3 s, so a count of
links that stands still for minutes suggests that its dials failed. We cut the scenario to 96 peers, 36 liars, 10 victims and 10 MB, and
lowered `ulimit -n`. Each figure is one run, on a busy machine, and every copy was exact:

| Open files | Last done, before the fix | Dials turned away | Last done, after it | Dials turned away | |---|---|---|---|---| | 20,000 | 32
s | 0 | 31 s | 0 | | 2,560 | 31 s | 18,663 | not run | | | 2,300 | 57 s | 66,379 | 42 s | 67,258 | | 2,100 | 118 s | 156,150 | 59 s | 98,072
|

In the run of 118 s the last peers stood still or crawled on two links or fewer, and sped up once they had more. Some had no link from their
start, which the fix does not touch, so the table does not measure the fix.

*A peer hung up before it had dialled.* It passes over a neighbour that gives little, and it closed that link at once. So liars that gave
more for a while could have it drop every honest neighbour. If dials then failed, it was left with the liars.

**Fix.** Of the second only: a neighbour that is passed over keeps its link until the ring has another. The lab is as it was.

**Cost.** Such a link stays open while the next dial takes, or for as long as dials fail: at most one for each ring.

**Test.** `TestPeersKeepTheirNeighboursUntilTheyCanDialOthers`, with the simulator's new fault `no-dials`. Without the fix a peer never
finishes; that is now a planted bug.

**Tried.** Simulated fleets of 32 and 96 among these liars, with and without a cap on all connections, had no such tail. Nor did `lull` with
`no-dials`. So the test's liars are `usury`, which the scenario does not have, and of four seeds tried only the test's got stuck.

**Left.** The night was run once more, at 272d0e2: all 500 were exact after 172 s. An earlier night had also ended, so **that does not show
that this mends it.** A peer whose dials all fail, and that has no honest link, still crawls until one connects. Its circles of visits then
bring nothing, and the rest between them doubles. Run the scenario with more open files to tell the lab's part from the peer's.

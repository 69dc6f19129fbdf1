# A peer that had polled, and left by its `--linger`, held the fleet for good

**Showed.** Of 40 peers, 24 started early, and so stalled and polled. One of those had `--linger 5s`, and left before the last was done. 17 never exited.

**Found by.** A tester of [the roll call](../roll-call.md). 0790001 exited in 7 s.

**Cause.** A poll marked a member as in need, only its own word cleared that, and the mark overruled the neighbours that saw it finish.

**Fix.** The witnesses are overruled only by a need that came after the member's farewell. A poll from before it is just the night's work.

**Cost.** None beyond the ten minutes of [any early leaver](early-leaver-holds-fleet.md). Heeding the witnesses always would be simpler, but would leave behind a member that
finished, lost its disk, polled and was then down for a while. So one that polls when its farewell is already known, and is killed before it gives notice, still holds the peers that it polled,
if they had work and are not its neighbours, until most of the fleet is gone. They cannot tell the two apart. That is part of the known issue [stopped-peer-holds-fleet](stopped-peer-holds-fleet.md).

**Test.** `TestWitnessesOutweighOnlyAPollThatCameBeforeTheFarewell`. Its first half fails without the fix, and a planted bug shows that its second half bites.
In the first case all 40 now exited, 609 s after the last `done`. Three simulated nights that were aimed at the remaining case held no fleet.

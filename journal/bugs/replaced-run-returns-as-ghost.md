# A crashed node that had been replaced came back as down when its successor left

**Showed.** Three followers were killed, and returned with empty disks at the same addresses. After their successors had got SIGTERM, `status --wait` exited with 3 and named the crashed runs. e4c7020e did not do that.

**Found by.** A model tester.

**Cause.** The successor's entry on the rolls was the only proof of the replacement, and its goodbye deleted that entry. It drew its own four holders, so some holders of the crashed run had never heard of it.

**Fix.** It has three parts.

- A goodbye marks the run's entry as left, and the entry keeps its seat and the time at which the run was last heard from. Where members may lie, `mete status` believes in a successor that it has not met if more members have met it than may lie.
  The goodbye's own time would not do: a folder that has moved may say goodbye after a third run has taken the seat and crashed.
- Four holders cannot outnumber four liars. So a roster's follower now draws its holders from its seat, which is its name and address. The holders of a crashed run then meet its successor, and drop it without taking anybody's word.
- As a run leaves, it states its seat to the first sixteen members of that draw. They include any that stood in while a holder was down. A run that has given up its port does not do this, since a later run may have the seat.

**What a liar gains.** Anybody can work out a follower's holders in advance. To hide its crash still takes all four, and any member could already find them by reading the rolls. The draw covers the members' names, which the operator chooses.
An output of e4c7020e has no roll and no secret, so nothing that it stored is affected.

**Cost.** A roll has one more entry for each seat that was given up in the last 25 hours, and a line of a roll has the new field `left`. A follower's exit calls sixteen members in place of twelve.

**Still open.** The crashed run stays down if both of these hold. It errs towards down, and ends after 25 hours.

- A member that had the crashed run on its roll never hears from the successor. It may be down or cut off for the successor's whole life. Or the two runs drew differently: the crashed one had reached none of its sixteen members,
  or the runs share a certificate and an address but have different host names and give no `--advertise`.
- No more members have met the successor than may lie. Up to sixteen meet it, so this takes a roster with about that many possible liars, or with many of those sixteen down.

| Option for the rest | Why it was not built |
|---|---|
| State the seat to more members than may lie | With 300 liars and 800 followers that is 240,000 calls and entries for each night's `get`. |
| Believe any four members | Any four liars could then hide every crash, where now they must be the node's own holders. |
| Sign each introduction | It would do, but each entry would need a chain of up to 8 kB, and a time that the run signs by a clock which may be wrong. |

**Test.** `TestAReplacedRunStaysReplacedWhenItsSuccessorLeaves`, `TestALiarsRollAffectsOnlyTheLiar` and `TestARunThatGaveUpItsPortReplacesNoLaterOneAsItLeaves`.
Three rows of `TestAReplacedRunStaysReplacedThoughAllItsSuccessorsHoldersMayLie` failed before the second and third parts, and its fourth is expected to fail.

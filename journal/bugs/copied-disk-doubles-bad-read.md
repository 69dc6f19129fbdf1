# A copied disk gave one bad read two votes

**Showed.** Five members had liars declared and no hash. One read a flipped bit and was stopped, and its unfinished folder was copied to a second. All five then said `done` with the wrong bit. dea0d410 has it too.

**Found by.** A model tester, on the promises.

**Cause.** The record of an own read does not name its reader. So both members signed that read, and two votes were a quorum.

**Fix.** Where liars are declared, the state folder notes which member it belongs to. A member that finds another member's name there drops the reads that have had no quorum, and any parts of pieces. It keeps all that a quorum has settled.
A name that is no longer on the roster counts as this member's old one, so renaming a member costs no read.

**Cost.** Members that swap names or disks in mid-sync buy their unconfirmed reads again.

**Left.** nameless-disk-doubles-bad-read: a folder names nobody if only an earlier release, a follower or `--faults crash` has used it. Copies of such a folder, or of a former member's, are like members behind one stale cache: each counts against `--liars`.
To distrust them all would make every member that upgrades, or is renamed, in mid-sync buy its saved reads again.

Another model tester then found two faults in this fix, too late for a mend to be tried:

- restart-restores-copied-vote. Only the current job drops the reads. If they came from an archived job, as at a member that is new to the roster, a restart imports them again, and the note now names this member. The archived jobs should drop them too.
- copied-disk-rebuys-unchanged-files. The parts that are dropped include the settled files of a pack that has changed. So a member that is rebuilt from a finished disk, and first runs at a new release, buys those again. dea0d410 did not. We kept the fix, since a wrong copy is worse.

A third showed that the nameless folder may be a finished one (finished-copy-doubles-bad-read). The own reads of a job under the crash rule become votes in a stricter job.
That gave a wrong copy in 4 fleets of 20, and in none of 21 with no copied disk. dea0d410 gave none in 11, which does not settle whether it has the bug. The reader could be noted under every rule; that was not tried.

**Test.** `TestACopiedDiskGivesNoReadASecondVote` ended in a wrong copy or a failed fleet before. `TestACopiedDiskThatNamesNobodyGivesNoReadASecondVote`, `TestAFinishedCopyFromTheCrashRuleGivesNoReadASecondVote`, `TestARestartGivesACopiedReadNoSecondVote` and `TestACopiedFinishedDiskBuysNoUnchangedFile` are expected to fail.

**Mended in full** by [the log of facts](../facts.md). Each read is a fact that names its reader, under every rule. The judge lets only that member cast it. Any other read is held as provisional, and a quorum settles it. The tests that were expected to fail now pass.

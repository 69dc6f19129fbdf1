# A backup with no history passed for a rollback

**Found by** a model tester, on agents, from reading the code.

**How it showed.** A backup of release dea0d410 was unpacked over an agent's folder. The agent stayed on the backup's release, and reported `failed`.

**Cause.** The link came from the backup and the history did not, just as if the operator had turned the link.

**First fix.** At a start, a link that is older than the history is no rollback if the lock's file was also made anew since that was written.
The link's age alone would not do, as an operator may keep an old link and move it into place.
At first this went by change times, so a `chown -R` undid such a rollback (chown-undoes-stopped-rollback, found by a model tester). It now goes by times of birth.

**Limit.** On a disk that keeps none, or after a restore that writes into the existing files or skips them, the agent still reports a rollback, and says how to end it.

A model tester also saw it with a backup of this release, restored over a running agent. The likely cause is that the agent sees the link come back before the history does.

**Why that is left.** If the backup's version is still kept, `rsync` brings back nothing but the link. An operator who rolls back by copying a saved link
into place leaves the very same disk. To take both for a restore would put a rejected release back in silence, whereas the present mistake is reported, with its remedy.

**Fix.** The times are gone; see [holds-and-pins](../holds-and-pins.md). A backup that has the agent's record is no rollback, in whatever order its files come back and
whether or not the agent runs. A link that comes back with no record has been moved by hand. The agent reports that as `pinned`, and no longer as a failed sync.

**Tests.** `TestARestoredBackupPinsTheLinkOnlyIfItLacksTheRecord` and `TestAnOldLinkThatIsMovedIntoPlaceIsARollback`.

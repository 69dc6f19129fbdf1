# The release after a rollback to a backup can be more open than that backup (open)

**Found by** a model tester, on [the fix for other folders](bug-release-reopens-pointed-folder.md). It is no regression.

**How it shows.** `current` leads to a backup of a version that the agent still keeps, under the same name. The operator runs
`chmod 700 current/`. The next release has mode 755.

**Cause.** `closeAsElsewhere` goes by the last name in the link, and so takes the backup for the agent's own version.

**Left.** It was found too late for a fix to be tested by others. That function should return early only if the two are the same folder, as `sameFolder` tells.

**Test.** `TestTheNextReleaseIsClosedWhereABackupOfAKeptVersionWas` is expected to fail.

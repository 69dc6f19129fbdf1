# The release after a rollback to a backup was more open than that backup

**Found by** a model tester, on [the fix for other folders](release-reopens-pointed-folder.md). It is no regression.

**How it showed.** `current` led to a backup of a version that the agent still kept, under the same name. The operator ran
`chmod 700 current/`. The next release had mode 755.

**Cause.** `closeAsElsewhere` went by the last name in the link, and so took the backup for the agent's own version.

**Fix.** It now asks whether the two are the same folder. No tester has attacked this fix.

**Test.** `TestTheNextReleaseIsClosedWhereABackupOfAKeptVersionWas`, which failed before.

# The release after a rollback to another folder was more open than that folder

**Found by** a model tester, on [the fix that allowed such a rollback](pointed-current-blocks-releases.md). No release had it.

**How it showed.** The operator pointed `current` at a folder of their own, and ran `chmod 700 current/`. The next release had mode 755.

**Cause.** A new version was closed only like the agent's own last one.

**Fix.** At the switch it is also closed like the folder that `current` leads to then. That can only narrow its access, so the other folder's owner and group gain nothing.

**Test.** `TestTheNextReleaseIsClosedWhereAFolderElsewhereWas`, which failed before.

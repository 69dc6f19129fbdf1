# With `--keep 1`, a write to the old version changed the new one

**Found by** a model tester, on the main job.

**How it showed.** Root wrote through a file that it had opened before the switch. The new `current` had the edit, even
under `--hard-links=false`.

**Cause.** `--keep 1` shared files by hard links, since damage could not hurt a version that was about to go. But it
spreads from that version too.

**Fix.** That special case is gone, and with it the exception for a running hook. Folders of the very same data still
share their files, so that a new roster needs no room.

**Cost.** Such an agent copies unchanged files, and needs room for two copies during a sync. `--hard-links` avoids that.

**Test.** `TestWithoutHardLinksAWriteToTheLastReleaseNeverReachesTheNext`.

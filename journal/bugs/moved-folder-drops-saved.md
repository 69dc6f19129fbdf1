# A moved folder cost all saved pieces

**Showed.** After the output's folder was renamed in mid-sync and put back, 4,000 saved chunks were bought again.

**Found by.** A model tester, on the disk.

**Cause.** Any missing file was taken for lost, and the open journal recorded that.

**Fix.** A file is lost only while the state folder is the one that was opened. Otherwise the run stops, and records no loss.

**Cost.** The time has not been measured.

**Test.** `TestAFolderThatIsMovedInMidSyncLosesNothing`. The case that showed the bug now passes.

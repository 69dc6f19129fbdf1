# A folder that was restored during a roll-out stayed on the backup's release

**Showed.** The whole folder was restored under a running agent that was not to switch. It went on showing a release that the pointer did not name.

**Found by.** A model tester.

**Cause.** A job whose version is withheld does not watch the link, and the caretaker only put back a link that was gone.

**Fix.** During a roll-out, the caretaker has the agent pick its release again when the choice on record changes to one that the pointer does not name.

**Test.** `TestAFolderThatIsRestoredDuringARolloutIsBroughtUpToDate`.

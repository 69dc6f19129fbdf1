# A new folder kept an override's mode for good, if its sync had been killed just before the move

**Showed.** Two folders stayed at 750 after `** folder-mode=750` was removed. A rule that opened a folder would have lasted likewise.

**Found by.** A model tester's random sequence of rules, rollbacks and kills.

**Cause.** A new folder's base access was read from the stage, where the first attempt had already applied the overrides.

**Fix.** A new folder gets the base of one that is made at that moment, as a new file does. It is not opened beyond what it has on the stage, unless the overrides account for that.

**Test.** `TestANewFolderKeepsNothingOfAPublishThatWasCutShort`.

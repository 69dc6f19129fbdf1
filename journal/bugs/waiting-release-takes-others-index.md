# A release that had waited came into use with the indexes of another release

**Showed.** `--prepare` indexed what `$METE_CHANGED` listed. After a hotfix or a pin during a roll-out, `current` had the waiting release's data beside the other release's index.

**Found by.** A model tester, at 6aa6a348.

**Cause.** The switch took the local files of whichever version was in use, and took each difference for the user's edit. The command had run against another version.

**Fix.** A preparation stands only against the version that it was made from. Otherwise the run is undone and made again, in a new folder if a job holds the old one. See [the decision](../local-files-on-record.md).

**Test.** `TestEachIndexFitsItsFileWhateverCameIntoUseDuringARollOut`.

# `--delete-foreign` emptied a folder that never was a copy

**Showed.** One wrong `--out` deleted all that the folder held.

**Found by.** A model tester, on plain use.

**Cause.** The flag acted even with no receipt.

**Fix.** It acts only where `isCopy` finds most of the receipt's files by name and size, or [the very folder that mete made](one-file-dooms-users-folder.md). A repair into somebody's own folder marks that as no copy.

**Cost.** A restored copy that has lost most of its files may need `--force`.

**Test.** `TestNoStepDestroysWhatAUserHasMade`.

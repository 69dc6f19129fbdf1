# A file that was overwritten and then renamed still blended

**Showed.** Behind nginx's `open_file_cache`, a file was overwritten in place and renamed in mid-sync. Three peers said done with half of each version.

**Found by.** A tester of the fix for [cached-overwrite-blends](cached-overwrite-blends.md).

**Cause.** A file that had left the listing was taken to be past being written to.

**Fix.** If a file has been listed and no longer is, the dataset has changed, as a 404 would say without the cache (`heldTo`).

**Cost.** A peer that has a whole crowded folder fails if a file has been deleted from it since, though its copy may be sound.

**Test.** `TestWhatAFoldersListingSaysOfAFileThatIsServedAsBefore`. Its two cases of a file that "has left" fail without the fix.

# An old listing in a cache failed a single file that was sound

**Showed.** A proxy kept the folder's listing from the night before. Every peer failed with "the dataset changed" until that expired.

**Found by.** A tester of the fix for [cached-overwrite-blends](cached-overwrite-blends.md), which caused it.

**Cause.** Any other time in the listing was taken for an overwrite, though that listing had never agreed with this version.

**Fix.** For a file that no tree's listing has shown, an older listing speaks for nothing until one has agreed with the version.

**Cost.** Behind `open_file_cache`, such a file still blends if it is given an older mtime, or renamed, before a peer's first read is confirmed.

**Test.** `TestWhatAFoldersListingSaysOfAFileThatIsServedAsBefore`. "The listing is from before" fails without the fix.

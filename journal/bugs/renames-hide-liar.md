# After a folder was renamed, no liar was reported, even about a new file

**Found by** a model tester. The fix of [early-list-convicts-honest-reader](early-list-convicts-honest-reader.md) had brought it in, and no release has it.

**How it showed.** A folder of 4,000 files was renamed, and one file was added. A member signed for forged bytes of that file. The others finished with the right copy, but with no `convicted` event and no dossier, on that night and the next.

**Cause.** A member reported nobody on the grounds of a file that was marked as guessed. The marks are a filter of 1,024 bits, so those of 4,000 files cover 98% of all names.

**Fix.** A marked file counts only if the member began its run with some of that file's bytes, in a saved piece or a part of one.

**Cost.** A run that begins with any mark makes one pass over its saved pieces. The filter can still cover a file by chance if the member has bytes of it, as an unchanged file or after a restart.
A lie about that file is then not reported, and nor is one about a small file in the same piece. The liar's votes are still ignored.

**Test.** `TestARenameHidesNoLieAboutANewFile` in internal/fleettest.

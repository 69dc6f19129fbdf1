# `--delete-foreign` emptied a folder that never was a copy

**Showed.** One wrong `--out` deleted all that the folder held.

**Found by.** A model tester, on plain use.

**Cause.** The flag acted even with no receipt.

**Fix.** It acts only where `isCopy` finds most of the receipt's files by name and size, or one of them and the folder's inode number. A repair into somebody's own folder marks that as no copy; that last case has not been tried.

**Cost.** A copy that has lost most of its files may need `--force`.

**Test.** The tester's check passes on the real program. The project has no test of its own for this yet.

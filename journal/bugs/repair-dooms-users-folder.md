# A quiet run made a user's folder pass for the copy

**Found by** a model tester, on the output.

**How it showed.** The folder had taken a removed copy's name and inode number, and held one file of the
dataset. `--delete-foreign` deleted the rest at the next release.

**Cause.** The folder had only to be older than some stamp on the receipt, and the quiet run had stamped that
one file anew.

**Fix.** It must be older than all of them.

**Test.** `TestAFolderThatIsYoungerThanSomeStampIsNoCopy`.

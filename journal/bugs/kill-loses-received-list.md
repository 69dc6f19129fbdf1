# A kill lost what had been received of a list of files

**Showed.** The next run asked other nodes for the whole list again. No read of the vault was repeated.

**Found by.** A model tester.

**Cause.** The part was given its lasting name, and the size of the whole, only when the search ended.

**Fix.** The file has both in its name from the start. The next search copies the longest such file, and the hash judges the whole as before.

**Test.** The row "after a kill" of `TestATransferResumes`.

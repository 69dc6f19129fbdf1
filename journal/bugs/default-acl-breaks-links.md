# Under a default access list an agent copied every renamed file

**Showed.** The agent's folder had a default list, and a release renamed a folder. Each file in it was copied, not linked. On a disk with no room for that, every try failed.

**Found by.** A tester of the fix for [rollback-reopens-copy](rollback-reopens-copy.md).

**Cause.** That fix links a file only if its list is the one that it is to have. For a new name that is the folder's default, but a file's own has been cut down by its mode.

**Fix.** The lists are compared without what the mode says, which is compared apart.

**Cost.** None.

**Test.** `TestARenamedFileIsLinkedUnderADefaultList` fails without the fix.

# A rollback gave back access that had been revoked

**Showed.** A user could read release A, and was shut out under B, by its group or access list. The publisher went back to A. That user could read the agent's `current` again, and every later release.

**Found by.** A tester of operations.

**Cause.** The file was linked from A's folder, and only its mode was compared with that of the file that it replaced.

**Fix.** If its owner, group or access list differs, it gets an inode of its own, with those of the version in use.

**Cost.** One copy of such a file.

**Test.** `TestARollbackGivesNoAccessBack` fails without the fix.

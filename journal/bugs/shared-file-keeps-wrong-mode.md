# A program that had lost its mode was published so, if it was a hard link

**Showed.** A program in the copy was made 0644. An agent with hard links, or a `get` with a `cp -al` backup, then said done of every later version with that mode, and `mete verify` failed them.

**Found by.** A tester of operations.

**Cause.** The mode of a shared file is only ever narrowed, and the result was not held to the source's.

**Fix.** If it does not fit, the file gets an inode of its own.

**Cost.** One copy of that file.

**Test.** `TestAUsersOwnLinkKeepsItsMode`, "when a program has lost its mode", fails without the fix.

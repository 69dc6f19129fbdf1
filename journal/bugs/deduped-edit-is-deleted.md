# An edit to two linked files of one copy was deleted

**Found by** a model tester, on the operator's tools, from reading the code. A model then showed it on the real program.

**How it showed.** Two equal files of a copy were made one by a hard link, and `get` was run again. The file was then edited, keeping
its size and mtime. The next release deleted it with no word. Without the run in between, the edit was set aside.

**Cause.** A touched file is not hashed if it has a second name, since that would keep the edit. Here each name passed on account of the other, and both were removed.

**Fix.** The names that are passed over are counted for each file. If they are all that it has, it is hashed after all.

**Test.** `TestAnEditToTwoLinkedFilesOfOneCopyIsInDoubt`, which failed before.

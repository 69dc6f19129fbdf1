# Setting a file's time hid another program's write

**Showed.** `done` was said of the other program's bytes.

**Found by.** A model tester, on the disk.

**Cause.** mete restored the size and mtime by which a published file is judged.

**Fix.** Each file whose time or length the store sets during a publish is read again.

**Cost.** Those files are read twice.

**Test.** `TestDoneIsSaidOnlyOfTheDataset`.

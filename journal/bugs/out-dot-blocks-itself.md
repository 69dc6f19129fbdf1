# With `--out .`, mete put state inside its own output

**Showed.** After a stop and any new job, every run was refused because of `...mete`, which mete had made.

**Found by.** An outside test of 0790001.

**Cause.** The state folder was named from the path as it was typed, in some places, and from the absolute path in others.

**Fix.** `get` resolves `--out` once, and `store.StateDir` gives the same answer for either form.

**Cost.** None. A `...mete` that 0790001 left in an output must be moved away once, as the error says; what is in it is not
taken up.

**Test.** `TestTheWorkingFolderCanBeTheOutput`, whose second run is refused on 0790001.

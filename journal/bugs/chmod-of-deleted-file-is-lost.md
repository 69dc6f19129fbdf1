# A `chmod` is lost if its file is deleted before mete has seen it

**Shows.** An operator closes a file of the copy with `chmod`, and something then deletes that file. mete fetches it again with its earlier mode, so it is open again.
A line in the overrides file is never lost in that way.

**Found by** a model, which read the manual.

**While no mete runs: an assumption.** Take two histories between two runs of `get`. In the first the file is deleted. In the second it is closed, and then deleted.
The mode was only in the inode, so the next run finds the same in both. It must restore the file's usual mode in the first, and so does in the second.
Only a second link to every file would keep the inode, and then a deletion would free no room. mete assumes that nobody deletes from a copy.

**Under a running agent: an open bug.** The kernel reports the name of a changed file, but not its mode. If the file has gone when the agent looks, the report is dropped (chmodwatch/chmodwatch.go).
The agent cannot learn the mode, but it could bring the file back closed and say so. A `touch` gives the same report, so that would also close files that nobody meant to close. It was not built.

**Tests.** `TestAChmodOutlastsItsFileThoughGetHasNotRunSince` and `TestAChangeIsSeenThoughItsFileIsDeletedAtOnce` are expected to fail. The second tests only the agent's watch, which it holds still between the two calls.

# A remembered list of checksums hid a new release

**Found by** a model tester. Only the name of the find was kept, so it was reproduced from the code.

**How it showed.** A publisher replaced the list, which kept its size and mtime, and wrote a new marker. The agent
looked, found that nothing had changed, and stayed on the old release. With a local list of over 1 MiB it did so for
good.

**Cause.** To spare downloads, a list at a URL was remembered for ten minutes by its size, ETag and time. That memory
also served full looks. A large local list was remembered by its size and mtime, with no limit.

**Fix.** Every look reads the list anew, and so does the check that follows the marker. A local list's stamp includes
its change time. Each look costs a download of the list, or two with a marker.

**Test.** `TestANewListIsReadThoughItKeepsItsSizeAndTime` in internal/fleettest.

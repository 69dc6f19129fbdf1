# A marker vouched for a list that was read before it came

**Found by** a model tester, on web servers and folders.

**How it showed.** `get --files-from-checksums --marker` published half of a release.

**Cause.** The list was read first, in mid-upload, and the marker was asked for only after all the `HEAD`s.

**Fix.** The list is read again after the marker has been seen, and must be the same ([rule 2](../whole-releases.md)). That
costs one more fetch of the list in each look.

**Test.** `TestTheCopyIsAWholeRelease` in internal/fleettest.

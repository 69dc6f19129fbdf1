# Files behind a link that nginx could not follow were deleted

**Found by** a model tester, on sources. Release dea0d410 has it too.

**How it showed.** nginx followed a link to a disk, which was then unmounted. `get --trust-mtime` exited with 0, and the copy lost those files.

**Cause.** nginx's JSON lists a broken link with the type `other`, which mete only counted for a warning.

**Fix.** Such an entry is held to the same check as a dangling link of `mete vault`, by peers and by `mete seal`. A bare mount point
behind a web server still looks like an empty folder.

**Test.** `TestFilesBehindALinkThatNginxListsAsBrokenAreKept` in internal/fleettest.

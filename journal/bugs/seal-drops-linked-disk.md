# A seal left out a disk behind a link while it was away

**Found by** a model tester, on sources. Release dea0d410 has it too.

**How it showed.** The nightly `mete seal --from --copy-unsafe-links` ran with that disk unmounted. It exited with 0, and every copy lost the files.

**Cause.** The check against the last seal knew only folders that are mount points, and a dangling link was passed over.

**Fix.** `mete seal` refuses a link out of the tree that dangles, if the last seal has files at that name. It takes such links from `--from`
and from the listing of `mete vault`.

**Test.** `TestALinkedDiskThatIsAwayIsNotSealedAsGone` in internal/fleettest.

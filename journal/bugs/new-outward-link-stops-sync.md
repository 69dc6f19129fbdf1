# A file that became a link out of `mete vault` stopped the sync

**Found by** a model tester, on sources. The guard for [links to an absent disk](selection-drops-linked-disk.md) caused it, and dea0d410 does not have it.

**How it showed.** A release replaced `bin/python` by a link to `/opt`, which only the nodes had. Every peer with the last release exited with 1.

**Cause.** The vault marked every broken link as one whose disk may be away, though it never follows a link out of its own folder.

**Fix.** The vault finds where the link breaks off. If that is outside its folder, the link is copied as a link. If it breaks off at another broken link, the guard stands.

**Test.** `TestAFileMayBecomeABrokenLinkThatTheVaultWouldNeverFollow` in internal/fleettest.

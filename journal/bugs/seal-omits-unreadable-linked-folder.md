# A seal left out a folder behind a link that it could not read

**Found by** a model tester, on web servers and folders.

**How it showed.** `mete seal --from` warned, and exited with 0. Every peer then deleted those files.

**Cause.** `seal.Folder.behind` treated a failed `ReadDir` like a circle of links, and any failed `Stat` like a broken
link.

**Fix.** Each such failure is kept, and fails the seal unless the vault's own listing lacks the name too.

**Test.** `TestWhatCannotBeReadBehindALinkIsNotLeftOut` in internal/fleettest.

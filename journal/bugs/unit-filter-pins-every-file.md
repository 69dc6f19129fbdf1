# Without `cachestat`, every file on ext4 with data=journal counted as mapped

**Showed.** Under a filter like the systemd unit's, each restart replaced a whole sound copy, and with no room for two it failed, blaming a program that did not exist.

**Found by.** A tester of operations. 0790001 did not have it.

**Cause.** Where `cachestat` failed, the file was taken to be in the page cache. Linux 6.1 to 6.4 lack that call, and systemd 252 does not know it.

**Fix.** `mincore` answers then, and the unit allows it.

**Cost.** None.

**Test.** `TestThePageCacheIsSeenWithoutCachestat` has the fallback alone. The whole needs root and such a disk; the tester's check of it failed before the fix, and passes now.

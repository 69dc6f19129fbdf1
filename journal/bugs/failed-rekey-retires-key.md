# On a full disk, `mete fleet rekey` retired the key that the roster still named

**Found by** a model tester, on a full tmpfs.

**How it showed.** The command failed and left the roster as it was, but the member's key was in `retired/`. `remove` did the same.

**Cause.** The key was moved before the new key and the roster were written.

**Fix.** If the roster is not replaced, the key is moved back under the same lock. That needs no room. After a kill, the same command still completes the change.

**Test.** `TestAChangeThatFindsNoRoomRetiresNoKey` in internal/fleet.

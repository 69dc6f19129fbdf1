# A seal did not get the group that its folder hands down

**Showed.** nginx read the tree through the group of a setgid folder, and the publisher's umask was 027. `mete seal` wrote a seal there that nginx answered with 403, so peers refused the tree.

**Found by.** A tester of what operators do.

**Cause.** The file was made in `/tmp`, if that is on the same disk, and then renamed.

**Fix.** It is made in its own folder.

**Cost.** For a moment that folder has a temporary file, whose name starts with a dot, and a kill then leaves it there. So it always was if `/tmp` is on another disk.

**Test.** `TestASealGetsTheGroupThatItsFolderHandsDown` fails without the fix. It needs root.

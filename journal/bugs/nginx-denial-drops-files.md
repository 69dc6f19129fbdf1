# What nginx could not read was deleted from the copy

**Found by** a model tester, on web servers and folders.

**How it showed.** nginx lost the right to follow a link. `get` deleted all that lay behind it, and said done.

**Cause.** nginx leaves such an entry out of its index, in every format. Only an HTML index was suspected of that.

**Fix.** Every index but `mete vault`'s is now suspected ([rule 1](../whole-releases.md)), and `mete seal URL` makes the
same check against its last seal. It costs a `HEAD` for each file or folder that leaves an index. denied.go is gone.

**Test.** `TestTheCopyIsAWholeRelease` in internal/fleettest.

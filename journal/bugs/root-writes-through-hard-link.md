# A write by root to one version's file changes every version that shares it

**Shows.** On a disk with no clones, an agent's versions share unchanged files as read-only hard links. That is the default unless the agent runs as root.
Root writes to such a file in an old version, and the version in use has the edit at once. In a trial the agent had neither mended nor reported it five minutes later.
The next version had the true bytes, and the old version kept the edit.

**Found by** a model, which read the manual.

**Cause.** The links are one inode, and a mode does not stop root.

**Why it is open.** A user other than root has no way to make a file that root cannot write. But mete need not share files, so this is no limit: `--hard-links=false` avoids it.
That costs a full copy for each version that is kept, so it is not the default. A read-only mount for the readers avoids it at no cost.

**Test.** `TestAWriteByRootToOneVersionReachesNoOther` is expected to fail. It runs only as root, on a disk with no clones.

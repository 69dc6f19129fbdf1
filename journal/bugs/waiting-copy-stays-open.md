# A closing of the node's own folder does not reach a waiting release

**Shows.** A release is waiting in a roll-out, and has its copies of the `--local` files. The operator then closes a folder of the node's own in `current`, with `chmod 700`.
Every user can still read the copies under `releases/NAME` until the switch, which closes the folder. That is so whether or not the release has a folder of that name.
A folder that was closed before the release was staged is closed there from the start.

**Found by** a model, while it made [an earlier fix](own-file-gains-readers.md).

**Cause.** The agent closes its other versions only when the overrides change (`Overrides.Watch` in store/overrides.go), and what is not part of the dataset has no overrides.
The node's own entries are compared with their namesakes only when a version is staged, and at the switch (store/added.go).

**Why it is open.** The agent would have to watch the node's own entries too, and walk each waiting version when one changes. That was not built.

**Test.** `TestAClosingOfTheNodesOwnFolderReachesAWaitingRelease` is expected to fail for both kinds of folder.

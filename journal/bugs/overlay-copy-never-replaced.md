# A tree in an overlay's lower layer failed every run, with no way on

**Showed.** Last release's tree came with a container's image. `get` paid for the next, and then failed each time with "invalid cross-device link".

**Found by.** A tester of operations.

**Cause.** Without `redirect_dir`, overlayfs renames no folder that has a part in a lower layer, whatever is done inside it.

**Fix.** The error says so, and what to do: move the old copy away or remove it. The next run then publishes, and reads nothing again.

**Tried.** On paper, replacing it entry by entry, as `mv` does. A reader, or a kill, would then meet half a tree, which is worse. So that step is left to the operator.
On a real overlay: exchanging the folder with a folder or a link, and renaming it away, are refused, and the exchange even after every file has been copied up or removed. Renaming over it works only once it is empty.
So every way from the old tree to the new passes through one that is neither.

**Left.** It shows only once the new copy is ready, as the only test is the rename itself. An agent switches as usual, but warns that it cannot prune such a version, which takes no room outside the image.

**Test.** `TestAFolderThatCannotBeRenamedIsKeptAndTheWayOnIsNamed` fails without the fix. `TestAFolderInALowerLayerIsReplaced` shows what is left, and is expected to fail.

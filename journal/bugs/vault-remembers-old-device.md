# A vault trusted an image on a device that it had known as ext4

**Found by** a model tester, on sources. Release dea0d410 has it too.

**How it showed.** While `mete vault` ran, an ext4 image gave way to squashfs images on the same loop device. `get` exited with 0
and the last image's bytes.

**Cause.** The vault kept its verdict on each device number for good.

**Fix.** It asks again for each listing of a tree, and at most once a second for the files that it opens.

**Test.** `TestAVaultNoticesAnotherFileSystemOnItsDevice` in internal/source/folder.

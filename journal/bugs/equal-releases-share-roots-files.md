# Releases of one content shared inodes without --hard-links

**Showed.** An agent that ran as root linked two releases with the same content, so a write to `current` changed the older one.

**Found by.** A model tester.

**Cause.** Folders of the same data were taken for one release, which names have made untrue.

**Fix.** Without `--hard-links`, only folders of the same data and the same release name are linked.

**Test.** `TestReleasesOfOneContentShareNoInodeWithoutHardLinks`.

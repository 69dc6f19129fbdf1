# A rolling upgrade splits a fleet that reads a path on FUSE

**Found by** a model tester, on upgrades.

**How it shows.** With two of four peers upgraded from dea0d410, none was done after 70 seconds, and all reported a mismatch.

**Cause.** The [fix for remounts](remounted-source-is-rebought.md) leaves the inode out of such a file's version. Versions are
part of the job's name, even for files with a hash.

**Fix.** The inode stays where the mount table shows that the mount keeps it: GlusterFS, ceph-fuse, JuiceFS, mergerfs, virtiofs, SMB
with `serverino`, and a FUSE mount of another folder, as by bindfs. Only bindfs was tried. The others are known by their names.

On other mounts, such as sshfs, the old build's name for a job has numbers that each mount makes up, so the two could never share it.
That is no longer a case of its own: [mete/10](../protocol-10.md) refuses every earlier protocol, on any source, and says so.

**Test.** `TestAVersionRestsOnlyOnWhatItsMountKeeps` in internal/source/folder, and `TestAPeerOfAnotherProtocolIsNamedAndRefused` in internal/protocol.

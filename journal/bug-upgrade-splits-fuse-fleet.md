# A rolling upgrade splits a fleet that reads a path on FUSE

**Found by** a model tester, on upgrades.

**How it shows.** With two of four peers upgraded from dea0d410, none was done after 70 seconds, and all reported a mismatch.

**Cause.** The [fix for remounts](bug-remounted-source-is-rebought.md) leaves the inode out of such a file's version. Versions are
part of the job's name, even for files with a hash.

**Fix.** The inode stays where the mount table shows that the mount keeps it: GlusterFS, ceph-fuse, JuiceFS, mergerfs, virtiofs, SMB
with `serverino`, and a FUSE mount of another folder, as by bindfs. Only bindfs was tried. The others are known by their names.

**Still open** on other mounts, such as sshfs. There the old build's name for a job has numbers that each mount makes up. To share
that name, this build would have to split its own fleets whenever two nodes look files up in different orders.

**Test.** `TestAVersionRestsOnlyOnWhatItsMountKeeps` in internal/source/folder. `TestAPathOnFUSENamesItsVersionAsTheLastReleaseDid`
shows what is left, without a mixed fleet.

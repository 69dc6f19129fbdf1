# A path as the source

**Problem.** A folder on Lustre or NFS could be copied only by running `mete vault` in front of it,
which sends every read through one machine.

**Options.**

1. Run the vault's handler in the peer, behind an in-memory transport. That is the least code, but
   the web backend's guesses about caches would run against a disk. Not built.
2. Move the vault's walk into `source/folder`, and put a small backend on it. Chosen.

**Versions.** A version is inode, size, mtime and change time, as in the vault. The device is left
out, since it differs between clients. Three things could still hide a write:

- Two writes in one tick of the clock. A listing waits out the tick of the newest file: 20 ms, or
  2 s where times are whole seconds. That rests on the file server's clock not being behind.
- A file system that reports the mtime as the change time. Only a list of known ones is believed;
  on any other the file is `Dated`, and needs a hash or `--trust-mtime`. To compare the two times
  was the first idea, but they are equal for any file that was simply written.
- tmpfs was on that list, until a write through `mmap` there changed no time even after `msync`.
- NFS's attribute cache. Each read checks `fstat`, and a read that no hash judges is confirmed by
  opening the file again, which asks the server.

A writer that uses `mmap`, or is in the middle of one long `write`, can still change bytes under one
change time. That is assumption A1.

**Links** in a tree are all kept as links. The vault follows one that leaves the reader's tree but
not its own folder; for a path the two are the same, and an absolute link to the top would loop.

**Refusals.** An empty top folder may be a bare mount point. An output inside the source would
become part of the next version, and a source inside the output would be replaced.

**Tried on** local file systems only. No real NFS or Lustre was at hand.

## The rules in detail

A file's version is its inode, size, mtime and change time, so a change that keeps the mtime is
noticed, except on [file systems whose change times are unreliable](../docs/sources.md#paths).
The inode is left out on FUSE, SMB, FAT and exFAT, which may number their files afresh at each mount.
It stays on GlusterFS, ceph-fuse, JuiceFS, mergerfs, virtiofs, bindfs, and SMB with `serverino`.
If it differs between nodes elsewhere, give `--seal`. An NFS client
may show the old release until its attribute cache expires. An empty folder is refused, since it may
be a bare mount point. The sync also stops if files leave a folder that was a mount point at the last
sync and no longer is, or if they all leave a mount point, here or behind `mete vault`. If that disk is gone for good, add
`--allow unmounted` for one run. A seal beside the data lifts that check only if it was made with `--from`.
`mete seal` makes the same check against its last seal, and also refuses a link that led to files then and dangles now. A name that a
folder lists and cannot look up is an error. Behind another web server a bare mount point is just an empty folder,
but a link that nginx's JSON shows to have broken stops the sync.

A peer whose mount hangs in mid-sync still publishes what the others give it. Its process may be unable
to exit until the mount answers.

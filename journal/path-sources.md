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

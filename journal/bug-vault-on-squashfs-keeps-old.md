# A vault on a new image keeps its old ETags

**Found by** a model tester, on the fixes to sources. Release dea0d410 has it too.

**How it shows.** `mete vault` serves a squashfs image with fixed times, and then the next one. `get` says done with the old bytes.

**Cause.** Such files keep their inodes, sizes and times. The vault knows that it cannot rely on those, but hashes them into
ETags that readers trust.

**Fix.** The vault marks such files, with `dated` in its listings and a `Mete-Dated` header. Readers then ask for a manifest or
`--trust-mtime`, as they do for a path. The ETags are as before, so copies and seals still fit. The vault keeps its own hashes
by ETag too, so it refuses `--digest` and `--seal` for such files. It would otherwise have to hash them for every request.

**What is left.** The first form of this fix marked every file that a path would distrust. On tmpfs one of the vault's own tests then failed,
and by the code every vault on macOS would have been refused. So the vault trusts a change time that has a fraction of a second,
unless the file system may make that up: EROFS, UDF, FAT, and FUSE but for [a few kinds](bug-upgrade-splits-fuse-fleet.md).
A write through a mapping on tmpfs is the open bug vault-trusts-fine-times, which `TestAVaultInMemoryServesItsHashes` shows.

On tmpfs a page that is read and then written through a mapping moves no time, even once it is unmapped. So only the bytes show it.

| Option for tmpfs | Outcome |
|---|---|
| Mark its files as dated | Tried first. Every reader then needs a manifest or a flag, and `--digest` and `--seal` are refused |
| Put a hash of the bytes in the ETag | Built, and it mended the test. But each request hashed its file: a `get` of 1 GB took 1.9 s before, and was not done after 40 s. A seal that was made by the path no longer fitted. One run each |
| Keep the ETag until the bytes are seen to differ, and hash only after inotify or a lease shows a writer | Not built. It needs a watch for each file, and a restarted vault would still give the old ETag to the new bytes |

**Cost.** A vault on sshfs needs a manifest or `--trust-mtime` too. Both the vault and the reader must be upgraded.

**Test.** `TestAVaultVouchesForNoVersionThatHasNoChangeTime` in internal/source/folder.

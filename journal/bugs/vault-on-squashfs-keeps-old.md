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
unless the file system may make that up: EROFS, UDF, FAT, and FUSE but for [a few kinds](upgrade-splits-fuse-fleet.md).
A write through a mapping on tmpfs is the open bug vault-trusts-fine-times, which `TestAVaultInMemoryServesItsHashes` shows.

On tmpfs a page that is read and then written through a mapping moves no time, even once it is unmapped. So only the bytes show it.

| Option for tmpfs | Outcome |
|---|---|
| Mark its files as dated | Tried first. Every reader then needs a manifest or a flag, and `--digest` and `--seal` are refused |
| Put a hash of the bytes in the ETag | Built, and it mended the test. But each request hashed its file: a `get` of 1 GB took 1.9 s before, and was not done after 40 s. A seal that was made by the path no longer fitted. One run each |
| Keep the ETag until the bytes are seen to differ, and hash only after inotify or a lease shows a writer | Not built. It needs a watch for each file, and a restarted vault would still give the old ETag to the new bytes |

**Cost.** A vault on sshfs needs a manifest or `--trust-mtime` too. Both the vault and the reader must be upgraded.

**Test.** `TestAVaultVouchesForNoVersionThatHasNoChangeTime` in internal/source/folder.

## The second mend: go by the bytes

Marking files as dated left tmpfs open, and made the vault keep three classes of disk. The vault now has one rule. If a path
would not trust a file's change time, the vault hashes the file, and its ETag covers both the times and the hash. The times stay in
the ETag so that a marker that is written again with the same bytes still counts as new. `Mete-Dated`, `Mete-Former-ETag` and the refusal of
`--digest` and `--seal` are gone from the vault.

The earlier attempt failed because each request hashed its whole file. Two things remove that cost.

- **A read checks only its own blocks.** The vault keeps an XXH3-128 of each 16 KiB, which is 1 MB for each GB. A `GET` is served under the
  last ETag if its blocks match. If one does not, the answer is cut, and the next request hashes the file again. A hash that is
  not cryptographic is enough, since only someone who can write to the vault could make a collision.
- **A listing or a `HEAD` needs a proof that nobody wrote.** A read lease can be taken only while no program has the file open or mapped for
  writing, and an inotify watch fires when such a program lets go. A one-shot watch keeps its number until it fires, so
  the vault adds the watch again and compares numbers. It never reads an event, and a full queue cannot mislead it.

With no proof (FUSE, an overlay, macOS, another user's file, or no watches left), each listing hashes the file. Requests that arrive during
a hash share the next one. A restarted vault hashes everything, so a write while it was down is seen.

**Cost.** A seal that was made by the path no longer fits the same folder through a vault on tmpfs, as their versions differ. The error says
to seal again. Sealing with `--from`, or with the vault's URL, works.

**Tests.** `TestAVaultInMemoryServesItsHashes` now has five ways to write. It replaces the three tests of the dated mark and the former ETag.

## A built image of any kind (built-image-keeps-old-bytes)

A model tester built two ext4 images with the same inodes and times, and `get` kept the first one's bytes. The list of
trusted kinds was the wrong rule, since an image can be of any kind. A change time is now trusted only where a running kernel can
have set it: the file system as a whole is writable, or a server keeps it, and the time has a fraction of a second. Cluster file systems are
exempt from the last part, as Lustre counts whole seconds. The test is `TestAVersionRestsOnlyOnWhatItsMountKeeps`.

# A file that had rotted since an earlier night was called done

**Showed.** One bit was flipped below the file system, in a file that the vault had not changed. The next run said `done` with the true
digest, though the file failed its SHA-256.

**Found by.** An outside test of 0790001.

**Cause.** A file whose stamp stood was not read again, and rot changes no stamp.

**Fix.** Every run makes [the last pass](../../docs/design/storage.md#the-last-pass): it reads each byte from the disk itself and holds it to its root,
before it publishes, says `done` or takes leave. A kept file is also read so before its pieces are called saved. The stamp now spares only
the digest and the checksum, so the code that noted rot for the next run is gone. `--rehash` still works those two out afresh.

**Cost.** A night with no change reads the copy twice. A second run on 2 GB took 2.3 and 2.7 s, where it took 0.05; that is one peer, on a
busy machine. The event's `unhashed_bytes` became `recalled_bytes`.

**Test.** `TestRotInAKeptFileIsRepairedBeforeDone` fails with both reads taken out: nothing is fetched again. `TestDamageBetweenNights` used
to assert that a run says `done` with rot. It now asserts that the run repairs it, and still that `verify` finds it.

**Tried.** Making `--rehash` the default is not enough, as that reads the page cache. Eviction alone misses pages that a program has mapped,
and btrfs ignores `O_DIRECT` for a buffer that has never been touched.

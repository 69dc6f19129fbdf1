# `done` understated the bytes read from the vault

**Showed.** With second reads, which are the default over plain HTTP, `read_bytes` was half of what the vault served.

**Found by.** The outside checks.

**Cause.** The figure came from the core, which sees each finished piece once. It also left out spot checks, retries, reads that were called off, a seal's
trailer, and whatever a job read before the same command began it again.

**Fix.** Bytes are counted where chunks are: in `source.Reader`, before each request, and taken back if that was surely not billed. All readers of a process add
to one `resolve.Meter`, and `done` reports what has been added since the last job's `done`.

**Left.** A request that is cut off counts in full, since a client cannot see how much of it was billed. `read_bytes` is of one process, while `reads` goes on across restarts.
Checks of a known seal's footer are in `read_bytes` but not in `reads`, which is the count behind `--max-reads`.

**Test.** `TestDoneCountsAllThatTheVaultServed`. Second reads and the seal failed before.

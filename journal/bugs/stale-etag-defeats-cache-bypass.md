# With `--checksums`, a stale cache's ETag fails the sync

**Showed.** A cache had the last release. `get --checksums` blamed the checksum, and the vault served four to nine copies.

**Found by.** A model tester, at 8665bb1a.

**Cause.** The job pins the cache's ETag, so the vault answers each read with `mete-job` with 412.

**Open.** The job should be made again, with versions from past the cache. To drop the pin would not help where the size has changed, and would record new bytes under the old version.

**Test.** `TestAReadThatAHashHasContradictedGetsPastACachesETag` is expected to fail.

# An upgrade read rclone's uploads again

**Found by** a model, reading the upgrade notes against the promise that no saved chunk is read again.

**How it showed.** On an S3 store outside AWS, the first sync after dea0d410 bought every large object that has `x-amz-meta-mtime`.

**Cause.** That release recorded no [time of writing](../time-of-writing.md), and
[an uploader's mtime cannot stand in](reused-seal-misses-overwrite.md).

**Fix.** The importer keeps such an object if it was written before the old record was, by the store's clock, and the store still
gives the sum that the record has. rclone's uploads all have an MD5.

The time alone was not enough for us: `cp -p` behind a gateway can date an overwrite in the past. With the sum, what is kept
is at least what the store's ETag and sum both name. A backdated overwrite before the first sync of this build still goes unseen, as it
did in dea0d410. That is [kept-etag-hides-change](kept-etag-hides-change.md).

**Cost.** An object with no sum is still read once more.

**Test.** `TestARecordWithNoTimesOfWritingKeepsWhatIsOlderAndSummed` in internal/replica.

# Behind an S3 gateway, a move of the pointer could be missed for good

**Showed.** `cp` replaced a repository's pointer behind versitygw twice in one second, with one size. Five seconds after the rollback, `get` exited with 0 on the withdrawn release.

**Found by.** A model tester. No release had the bug.

**Cause.** Any S3 ETag that looked like a hash was taken to prove the bytes unchanged. A gateway keeps the ETag in an extended attribute, so it outlives them. A `--checksums` list, and a bucket that is read over HTTP, went the same way. A 304 with no `Last-Modified` could also hide a new time.

**Fix.** Outside AWS an S3 ETag proves nothing, and the version counts as a time and a size. An answer that leaves out the time confirms only a version that proves the bytes.
To believe an ETag that is the MD5 of the bytes, once its second is over, was rejected: `cp -p` of lists with one size and a fixed mtime defeats that.
On MinIO and its like, each `get` now reads the pointer and the list, as the last release did, and an idle agent reads the pointer once an hour.

**Test.** `TestOnlyAtAWSDoesAnETagProveADocumentUnchanged` in internal/source/s3, and the gateways in `TestAPolledDocumentCostsLittleAndMissesNoChange`.

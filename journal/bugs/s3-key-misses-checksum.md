# `--checksums` was refused for a single S3 key with `#`, `?` or `%`

**Showed.** `get s3://bucket/a#b --checksums FILE` said that no checksum was for this dataset.

**Found by.** A tester of the connectors.

**Cause.** The file's name was taken from the key as if that were percent-encoded.

**Fix.** It is taken as it is written. That costs nothing.

**Test.** `TestChecksumsNameAnS3KeyAsItIsWritten` fails without the fix.

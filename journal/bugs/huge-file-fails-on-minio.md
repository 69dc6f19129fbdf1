# A file of 151 GB could not be published to MinIO over HTTPS

**Showed.** The first part was refused with 400.

**Found by.** A model tester.

**Cause.** The SDK sent each part as one chunk with its CRC in a trailer, and MinIO takes no chunk of over 16 MiB.

**Fix.** mete gives the CRC as a header, so nothing is chunked. See [one client for readers and writers](../one-client.md).

**Test.** `TestNoBodyIsSentToS3InChunks`.

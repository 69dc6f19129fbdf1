# The same bytes, uploaded again, take a peer past `--max-reads`

**Found by** a model tester, on sources and releases.

**How it showed.** On an S3 store outside AWS, four runs read 4,000 chunks of one version under a limit of
1,050.

**Cause.** The fix of [rewritten-object-keeps-old-bytes](rewritten-object-keeps-old-bytes.md) makes each
upload a new version, which has its own count.

**A limit.** One count for all uploads was tried, and stopped an agent at the second. A peer cannot know before it reads
whether the upload has other bytes. If it has, it is a new release, and must get its reads however many the last one took. So a fresh count
is refused in both cases or in neither.

**Test.** `TestMaxReadsCoversTheSameBytesUploadedAgain`, which is marked as expected to fail.

# The same bytes, uploaded again, take a peer past `--max-reads`

**Found by** a model tester, on sources and releases.

**How it showed.** On an S3 store outside AWS, four runs read 4,000 chunks of one version under a limit of
1,050.

**Cause.** The fix of [rewritten-object-keeps-old-bytes](bug-rewritten-object-keeps-old-bytes.md) makes each
upload a new version, which has its own count.

**Fix.** Open. One count for all uploads was tried, and stopped an agent at the second. Two more refusals from
that pass remain, with no test: a sound mirror whose files are older than the index's is taken to lag
(mirror-filled-first-is-refused), and a link to nothing is no marker (dangling-marker-link-refused).

**Test.** `TestMaxReadsCoversTheSameBytesUploadedAgain`, which is marked as expected to fail.

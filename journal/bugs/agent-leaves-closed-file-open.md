# A single file that was there already stayed open

**Found by** a model tester, on sources and releases.

**How it showed.** A copy from `mete vault` kept mode 644 after the source had closed it. So did one that
dea0d410 had made (old-private-file-stays-open).

**Cause.** A mode outside the job was applied in place only to a top folder.

**Fix.** `refitTop` covers a single file too.

**Test.** cmd/mete/testdata/output-private.txtar.

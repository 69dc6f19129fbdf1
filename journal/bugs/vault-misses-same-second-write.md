# A vault gave two writes in one second one ETag

**Found by** a model tester, on sources. Release dea0d410 has it too.

**How it showed.** On a disk whose times are whole seconds, as Lustre's are, a `get` fell between two writes. Every later `get`
kept the first one's bytes.

**Cause.** A path waited out the tick of a change, and `mete vault` did not.

**Fix.** The vault outlasts that tick whenever it opens a file, which it does for every read and every hash. A listing
need not wait, since a version that is listed too early fails its first read. A request for a file that was just written takes up
to two seconds longer. Where a file server's clock is ahead and its times are fine, the vault does not wait.

**Test.** `TestAServerOutlastsTheTickOfAFilesLastWriteOnce` in internal/source/folder.

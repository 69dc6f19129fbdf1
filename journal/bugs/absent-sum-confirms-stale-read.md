# A sum that did not exist confirmed a stale read

**Showed.** Under the quorum rule on S3, with objects that have no sum (SSE-KMS, or ETags that are no MD5), a peer got one stale answer and said `done` with bytes that no other peer had read.

**Found by.** A model tester.

**Cause.** Such an object has a presumed sum, which counts as matched once it turns out to be none. The core took every match as proof of the file's pieces, so the peer's own reads no longer waited for a quorum. A pack's match likewise confirmed files in it that were never hashed.

**Fix.** `step.Hashed` says when a presumed sum was not computed. Where votes settle a piece, a match confirms it only if computed sums cover all of its bytes. The cost: own reads of small S3 objects, which only their reader checks, now wait for their quorum even if the ETag is an MD5.

**Test.** `TestOnlyASumThatWasTriedConfirmsAnOwnRead` and `TestAPacksMatchConfirmsNoFileThatItLeavesOut`. `TestTheCoreIsToldWhichMatchesWereNotComputed` has the pipeline's side.

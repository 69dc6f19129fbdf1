# A seal missed an overwrite that kept the mtimes

**Found by** a model tester, on sources. Release dea0d410 has it too.

**How it showed.** A release with fixed mtimes was copied over the publisher's folder during `mete seal --from`. The seal, and so
every copy, had files of both releases.

**Cause.** The last look at that folder compared only modes, sizes and mtimes.

**Fix.** It compares the change times of plain files too, also behind links. That takes one more `stat` for each file. A hard link
that is made in mid-seal now fails the seal, as it does for a path.

**Test.** `TestAWriteThatKeepsTheMtimeIsAChange` in internal/seal.

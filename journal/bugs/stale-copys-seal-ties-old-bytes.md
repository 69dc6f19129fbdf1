# A seal of a stale copy ties the old bytes to the vault's new ETag

**Found by** a model tester. e4c7020e has it too. It is open.

**How it showed.** A file changed in a vault that gives no checksums, and kept its size. The publisher ran `mete seal URL --from COPY` on a copy that still had the old bytes. A node that held those bytes ran with the seal, and read nothing.
It then ran with no seal, read nothing again, and said `done` with bytes that the vault had never served under that ETag.

**Cause,** from reading the code. Such a seal joins the copy's hashes to the vault's versions, and the sealer compares the bytes only where the vault gives a checksum.
A node records the bytes that it finds by the seal's hashes under those versions, since `Verdict.ByHash` is never set in a sealed job.

**Why the sealer does not catch it.** An upload seldom keeps a file's time, so a sound copy is often older than the vault's file, just as a stale one is. A sample would miss a small edit, and `--from` promises to cost no reads.
The whole mend is for nodes to treat the bytes that such a seal has led to as they treat a list's. That changes which saved bytes count, and has not been tried.

**Way on.** Seal the very folder that was uploaded, or leave out `--from`. On a node that has the old bytes, `--rule direct` mended the copy.

**Test.** `TestASealOfAStaleCopyTiesNoBytesToTheVaultsVersion` in internal/fleettest, which is expected to fail.

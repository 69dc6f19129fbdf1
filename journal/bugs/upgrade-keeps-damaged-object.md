# A small object that was published damaged, with no sum, stayed so once its sum was known

**Showed.** A bit flipped as dea0d410 read a small object under Google's customer-managed key, [whose CRC it did not ask for](google-managed-key-skips-crc.md). The upgraded `get` said `done` of the same bytes.

**Found by.** A model tester, on upgrades.

**Cause.** The presumed sum of a file of one piece is left to its reader, and a saved file has no reader. It is kin to [recut-publishes-failed-object](recut-publishes-failed-object.md).

**Fix.** The importer does the reader's part for such a file, before the job begins, and takes none that fails. A job with such files is not served in place. One that is resumed begins again as its own importer if any fails.

**Tried.** To learn which files owe a check from the note of untouched files. That is not believed on tmpfs or under `--rehash`, and the check still failed on tmpfs.
Then to record the debt, and pay it in mid-job. A model tester found that this failed a fleet with declared liars for good (owed-sum-jams-quorum-fleet): by then the damage had a quorum.

**Cost.** Once, and before it joins its fleet, each peer hashes those files, and makes one request for each whose sum the listing lacks. A new job then imports the copy, where it would have served it in place.

**Left.** A file of several pieces is still judged in mid-job. That was later played, with a sum that appears at the vault. If the fleet had finished, its next run mends the file, with a SHA-256 or an MD5
(`TestDamageThatAWholeFleetHasSavedIsMendedOnceASumAppears`). If it had not, the damage has a quorum: [later runs can fail](first-hash-blames-fleet.md) until the file has a new ETag.

**Test.** `TestAFileThatWasSavedWithNoSumIsHeldToItsFirstOne`.

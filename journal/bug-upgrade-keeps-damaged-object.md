# A small object that was published damaged, with no sum, stayed so once its sum was known

**Showed.** A bit flipped as dea0d410 read a small object under Google's customer-managed key, [whose CRC it did not ask for](bug-google-managed-key-skips-crc.md). The upgraded `get` said `done` of the same bytes.

**Found by.** A model tester, on upgrades.

**Cause.** The presumed sum of a file of one piece is left to its reader, and a saved file has no reader. It is kin to [recut-publishes-failed-object](bug-recut-publishes-failed-object.md).

**Fix.** A job that takes or resumes such a file from one with no sum records that it owes the check. It makes that before `done`, and records that it has. The debt passes to later jobs, and such a job is not served in place.

**Tried.** To learn this from the note of untouched files, which has each one's last sum. That is not believed on tmpfs or under `--rehash`, and the check still failed on tmpfs.

**Cost.** Once, each peer hashes those files, and makes one request for each whose sum the listing lacks. A new job then imports the copy, where it would have served it in place.

**Left.** By reading, the peer offers the file during the moments before that check, and a newcomer under the crash rule would take it. That was not tried.

**Test.** `TestAFileThatWasSavedWithNoSumOwesItsFirstOne` and `TestASumThatIsOwedIsAskedForAndTried`.

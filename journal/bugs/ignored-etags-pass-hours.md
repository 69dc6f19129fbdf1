# A release that changed only hashes passed `--hours`

**Showed.** Under `--ignore-etags`, `current` switched five hours early.

**Found by.** A model tester, on agents over many releases.

**Cause.** Data counted as on the disk if it had the latest folder's tag, which leaves out hashes.

**Fix.** `latestHas` also compares trusted hashes. It replaces the tag in the waits for hours, settling and a doubtful marker.

**Cost.** One read of the job's list when the tags agree.

**Test.** `TestAReleaseThatChangesOnlyHashesWaitsForTheHours`.

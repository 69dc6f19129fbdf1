# A line of the overrides that was written during a sync had every shared file copied

**Showed.** Files stayed open for minutes, the versions shared nothing afterwards, and the copies could fill the disk.

**Found by.** A model tester, at 6aa6a348.

**Cause.** The job's own links, on its stage, were taken for a user's backup, whose access must not change.

**Fix.** The names on every stage count as mete's own. See [the decision](../access-of-shared-files.md).

**Test.** `TestARuleCopiesAFileOnlyForTheSakeOfAUsersLink`.

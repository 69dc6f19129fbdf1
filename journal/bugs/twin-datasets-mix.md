# Two datasets with equal paths, sizes and ETags mixed their bytes

**Showed.** One node synced the dataset `live`, and another on the same roster synced other bytes with no name. The
servers agreed in path, size and ETag. Both said done, each with half of the other's pieces. And a copy from one
host was taken for another host's if both gave it an ETag such as `"v1"`.

**Found by.** Reading, in [a review](../review-of-followers-and-seats.md).

**Cause.** Two earlier mends assumed that only ETags made of mtimes agree by accident. Counters and release names do too.

**Fix.** One rule: an ETag means something only at its own URL, and a hash or a seal names the bytes anywhere.

- Peers may differ in their URLs, so between peers the dataset's name stands for the URL. The job's ID covers that
  name unless hashes or a seal name every file. Claims are signed under the ID, so they cannot be replayed either.
- A peer knows its own last host. It takes a saved file for another host's only by a hash, an ETag that looks like
  one, or the operator's `--canonical`.

| Rejected, on paper | Why |
|---|---|
| The host in the ID | It splits fleets that use regional mirrors, which 991d55c documents |
| The name only where ETags do not look like hashes | A hash of a counter looks like one, and the test's vault has just such ETags |
| Asking at every change of host | A move between S3 replicas, or a vault on a new port, would stop every peer |

**Cost.** A node that joins a named dataset with no hashes needs `--dataset`, and reports a mismatch without it. Jobs
with no name keep their IDs, and 991d55c had no names. Naming a dataset later reads nothing again.

**Left.** Nodes of one fleet that give the same name, or none, are taken at their word that their URLs are mirrors.

**Tests.** `TestANodeWithNoNameForItsDatasetDoesNotMixWithANamedTwin` and `TestOnlyAnETagThatLooksLikeAHashCountsOnAnotherHost`
failed first. `TestAJobThatRestsOnETagsIsBoundToItsDatasetsName` replaces `TestAJobThatRestsOnMtimesIsBoundToItsDatasetsName`,
which required the fault: that three names make one job.

# A list of checksums that was still being written failed every host of `stage`

**Found by** a model tester, on `mete stage`.

**How it showed.** The hosts waited for a new list at `--checksums URL`. The publisher ran `sha256sum * > SHA256SUMS`, and
they all failed with "it has no checksums".

**Cause.** Any other text ended the wait, and a list that could not be parsed was no sign of an upload.

**Fix.** It is one, like [any refusal of a listing](emptied-folder-fails-stage.md). So once the data has changed in a run, hosts wait for it for up to 15 minutes.

**Test.** `TestStageWaitsForAManifestThatIsBeingWritten`. Its cases with a seal passed before the fix too.

# A release in mid-run fails `stage` under `--seal URL`

**Found by** a model tester, on `mete stage`.

**How it showed.** The seal followed its files by six seconds, and every host failed before it came. So it was
with `--checksums URL`.

**Cause.** Each round begins a job on the old seal, which ends at its first read and uses up one of the two
restarts.

**Fix.** Open. Hosts should wait until the manifest at the URL changes, as agents do. Merely trying again
would pay for a read at each try.

**Test.** `TestStageWaitsForTheSealOfAReleaseThatComesInMidRun`, which is marked as expected to fail.

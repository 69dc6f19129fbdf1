# A release in mid-run fails `stage` under `--seal URL`

**Found by** a model tester, on `mete stage`.

**How it showed.** The seal followed its files by six seconds, and every host failed before it came. So it was
with `--checksums URL`.

**Cause.** Each round begins a job on the old seal, which ends at its first read and uses up one of the two
restarts.

**Fix.** Merely trying again would pay for a read at each try. So a host whose job fails a manifest at a URL asks
only whether that has been replaced, and the next round begins once it has. A host that can begin no job, because
the vault belies the checksums, looks again instead, but only if the data has changed in this run.

**Cost.** A host cannot tell a manifest that is late from one that is wrong for good. So with a wrong one `stage`
says why at once, but fails only after 15 minutes, which is the default of an agent's `--seal-wait`. A manifest
that was sent as a file cannot change, and still fails at once.

**Test.** `TestStageWaitsForTheManifestOfAReleaseThatComesInMidRun`.

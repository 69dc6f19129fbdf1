# An agent that ran out of descriptors rejected a sound release

**Found by** a model tester, in the outside check of the promises (managed seed 573100019).

**How it showed.** The agent had no descriptors left just as `--prepare` ended. It logged that the command had changed a file of the release, and stayed on the old version until the next release.

**Cause.** The check that follows the command took every error for damage. `Verify` also reported a file that it could not open as a flaw, or as a copy that had been synced meanwhile.

**Fix.** `Verify` fails with the system's error if any call lacked descriptors or memory. An agent rejects a release only for a flaw or a missing file, and tries the sync again after any other error.
It no longer remembers a kept version as damaged after such a failure either.

**Test.** `TestVerifyBlamesNoCopyForItsOwnLackOfDescriptors`.

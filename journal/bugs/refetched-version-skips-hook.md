# The hook did not run on a version that was fetched again

**Showed.** With a `--prepare` that makes a file, a deleted version came back without the hook's files.

**Found by.** A model tester.

**Cause.** The file of `--prepare` passed for what was left of the hook's work.

**Fix.** The hook's record is dropped when its version is about to be made again and lacks a recorded file.

**Test.** `TestTheHookRunsAgainOnAVersionThatIsFetchedAgainBesideOtherFiles`.

# A steady upload failed every host of `stage` within seconds

**Found by** a model tester, on `mete stage`. The second half was reported as busy-upload-spends-all-tries.

**How it showed.** In mid-run, 200 files were replaced at ten a second, and then the list at `--checksums URL`. With liars
declared, all seven honest hosts failed after three to five rounds. With none, all 36 tries went in half a minute.

**Cause.** Hosts that list a moment apart find different versions. Such a round ended before any version had enough
witnesses to [earn another seed](liar-redraws-stage-seed.md). And hosts paused only after a failed read, which it never came to.

**Fix.** These rounds keep their seed, and so need no witnesses. The coordinator sets the pause, whatever ended the last round.
That replaces the count of versions, the exception for seals, and the hosts' own pause, which had also kept a lasting 404 out of the final message.

**Cost.** All hosts now idle during a pause, where those that had met no change used to go on.

**Test.** `TestHostsThatKeepListingDifferentVersionsGiveTheUploadTime`.

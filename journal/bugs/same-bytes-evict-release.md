# New ETags on the same bytes pushed a real release out of `--keep`

**Showed.** A snapshot of the source with `cp -al`, and its removal, counted as two releases and ran the hook twice.

**Found by.** A model tester, on plain use.

**Cause.** Versions were compared by digest only if their tags, which cover ETags, were equal.

**Fix.** `alike` goes by digest, modes and links. A version whose times agree too is a standby. One with new times is shown, but counts as the same release. The folder in which the hook ran stays while its data is in use; without that, the hook ran again every few nights.

**Cost.** Each prune reads the lists of versions whose digests are equal.

**Test.** A row of `TestAnAgentKeepsTheReleasesThatWereLastInUse`, and `TestNightlyNewTimesDoNotRunTheHookAgain`.

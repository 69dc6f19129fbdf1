# A list of checksums that was cut short passed for a smaller release

**Showed.** `get --files-from-checksums` read a list that was still being written, removed the other files from the copy, and said done.

**Found by.** [The trial of manifests](../manifest-trial.md).

**Cause.** The output of `sha256sum` has no mark of its end.

**Fix.** A file leaves the copy only once it has left both the list and the vault. Until then `get` refuses and an agent waits. A denial counts as gone, since that is how a bucket that cannot be listed answers for a missing key.

**Not chosen.** Waiting for the list to stand still fails when `sha256sum` spends minutes on one file, or has died. Keeping the omitted files would give peers with different pasts different jobs.

**Cost.** One HEAD for each dropped file, on each peer. A publisher who keeps old files needs `--skip-unfit-seal` on the peers.

**Left.** A cut that omits only files which the peer never had. Take a release of one file, and a release of three whose list is cut after that file's line. With no listing, every request that the peer
knows how to make has the same answer in both. It must finish in the first, so it does in the second. A listing would not help, as the flag exists to copy less than the vault has.
That is assumption A1. Nothing is removed, and the whole list brings the rest.

**Test.** `TestAListThatIsCutShortTakesNoFileFromTheCopy` failed first. `TestAnAgentDropsAnUnlistedFileOnlyOnceTheVaultHas` is the agent's side. `TestACutListHidesNoFileThatThePeerNeverHad` is expected to fail.

# A fleet that failed a right hash through a stale cache fails again after the purge (open in part)

**Showed.** Three members with liars declared read through one stale cache, and failed the SHA-256. After the purge, each rerun failed at once, and read nothing.

**Found by.** A model tester, on the core under faults. dea0d410 has it too.

**Cause.** What a quorum has read alike is settled and saved, so the next run finds the same verdict on its disk.

**Fix.** A job that has blamed a checksum begins again, without that file and without its votes. A file that has failed its hash was never verified, so no promise keeps it. The crash rule reads it again too.
That happens at most seven times for one job. A peer that is run again with no fleet fails after 30 s.

**Tried.** To begin again only after the first, second, fourth and eighth failure, and so on. Peers that had missed a run were then out of step, and those that kept the old votes gave them back to the rest.
Of 90 drawn fleets of `get`s, 9 did not finish within ten runs. Now all 90 finish in the first run after the purge.

**Cost.** A hash that is simply wrong can cost a failed run's bill eight times, where reruns were free. `--max-reads` covers them all.

**Left.** A purge after the eighth failure still needs a new `--seed`. The rerun sees just what it sees under a wrong hash, so any bound on that bill has such a limit.
A model tester found that a node which was away at the verdict keeps the old votes. It can then fail, or make others fail, with a false word of too many liars, for one or two more runs. To mend that, the number of the try would have to be signed.
Such a follower at first waited for ever for bytes with the old roots. It now asks for the endorsed list, which contradicts them, and its next run finishes (`TestAFollowerThatKeptTheVotesOfAFailedRunDoesNotWaitForTheirBytes`).
One drawn fleet of agents in 134 left a peer failing beside four that had finished. It had failed 12 times, so this limit is the likely cause; it was not traced.

**Test.** `TestTheSameCommandFinishesOnceASharedCacheIsPurged`. `TestTheSameCommandFinishesIfASharedCacheIsPurgedLate` is expected to fail, and also shows the bound and the way on.

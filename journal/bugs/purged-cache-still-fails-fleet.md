# A fleet that failed a right hash through a stale cache fails again after the purge (open)

**Showed.** Three members with liars declared read through one stale cache, and failed the SHA-256. After the purge, each rerun failed at once, and read nothing.

**Found by.** A model tester, on the core under faults. dea0d410 has it too.

**Cause.** What a quorum has read alike is settled and saved, so the next run finds the same verdict on its disk.

**Tried.** In 03eba770, a job that had blamed a checksum began again, without that file and without its votes, at most seven times. All of 90 drawn fleets of `get`s then finished in their first run after the purge.
To begin again only after the first, second and fourth failure and so on did worse: peers fell out of step, and 9 of 90 did not finish in ten runs.

But the job kept its ID, so the old votes stayed valid. A model tester found two results. A member that had missed the verdict brought them back, and honest peers were called liars (retrial-convicts-purged-fleet).
And followers that took them from members which were still staying waited for ever, in 4 runs of 9 (retrial-hangs-followers). Having such a node ask for the endorsed list turned most of those waits into failures, but 1 run of 8 still hung.
A hang is worse than a failure whose advice works, so all of it was undone.

**Left.** The number of the try must be part of what is signed, and the fleet must agree on it. A new `--seed` does just that, as the error says.
No program can do it unasked without reading saved chunks again. The disks, the flags and the vault's answers to `HEAD` are the same before the purge and after it. So a rerun that finishes after the purge also reads in every rerun before it, and under every hash that is simply wrong.

**Tried again.** Later runs [began afresh](../beginning-afresh.md), with no signatures. That bought sound files again, and was undone.

**Test.** `TestTheSameCommandFinishesOnceASharedCacheIsPurged` is expected to fail. It also shows that way on.

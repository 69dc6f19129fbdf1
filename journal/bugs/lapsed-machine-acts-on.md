# A machine that had lost a shared output still said done, wrote and pruned

**Found by** model testers, as two leads on the output. A model reproduced them with two mounts of one folder, each with its own locks.

**How it showed.** In each case the first machine stalled for over a minute, and the second took over.

1. A `get` stalled just after it had published. It woke, said `done` with the first release's digest, and exited with 0, while the output held the second.
2. A `get` stalled inside a write. The second took its unfinished file for a guess at the next release, and finished. The write then spoilt the published copy.
3. An agent woke and reported nothing. When its hook ended, it pruned a version that the second agent kept, and ran the hook on that agent's next version.

**Cause.** [The fence](pause-outlasts-claim.md) covered only renames, links and removals. An agent that tried to take the lock again closed its old
one first, and with no lock on record nothing was fenced at all. And no question can stop a write that is already under way.

**Fix.** There is one rule in two halves.

- The holder asks its claim before every change, by name or through an open file, and before it says `done` or `switched` or starts a hook.
  A serving agent asks at each check. A lost lock keeps fencing until it is taken again.
- The next holder takes away whatever a call that is under way could reach. Pruning now goes through a gate, as publishing did. And after
  a claim has lapsed, each file that is written in place is replaced by a copy, so that late writes go to a file with no name. The empty
  file `lapsed` is made before the claim is removed, and stays until the copying is complete.

To drop the lapsed machine's files would be simpler, but would buy its saved chunks again. To copy them only at publishing would leave the journal exposed.

**Cost.** After another machine has died or stalled, the unfinished files are copied once, which takes time, and room for each while it is copied.
A renewal is now trusted for 15 s instead of 6, so that a busy file server does not turn each write into a renewal.

[What remained](late-call-outlasts-claim.md) was mended later.

**Tests.** Each of these failed without its part of the fix, and the three cases above pass.

- `TestDoneIsNotSaidOnceTheLockIsLost`
- `TestAMachineThatHasLostItsClaimChangesNothing`
- `TestAnAgentThatHasLostItsClaimFailsAndPrunesNothing`
- `TestAPauseInsideAPruningTakesNoCopyAway`
- `TestALateWriteMissesTheNextHoldersCopy` and `TestALateWriteMissesAFileThatTwoJobsShare`

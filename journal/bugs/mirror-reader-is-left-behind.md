# Finished gets left the one reader of another mirror behind

**Found by** a model tester.

**How it showed.** Four `get`s with no roster had the same `--checksums`. Three read one nginx, and the fourth a mirror with the same bytes under other mtimes.
The three met the fourth, finished and exited. The fourth moved to the [united job](mirrors-mtimes-split-fleet.md) some seconds later, and waited there without end.
A roster's follower was left in the same way.

**Cause.** With no roster, a node stays only for those that it has seen in the seats of its own job, and the reader of another mirror is never there.
The rule that moves a finished `get` to the united job counted only members of a roster. Where all used one URL, the half minute that a node allows an early caller with another release hid this.

**Fix.** A `get` that would leave, but has met such a reader that is on no roster, moves to the united job instead. It takes those readers along as debts.

- In a fleet with no roster, up to 16 of them become partners, at the addresses that they gave. So one that is paused is waited for, and one whose port refuses or hangs up for 30 seconds is not.
  To learn a caller's address, a node now reads the message after its greeting before it hangs up. No message has changed.
- A roster's followers get the 30 seconds that any move allows them.
- Each later greeting from a job that has yet to unite renews the stay, as one from an earlier job does.

**Weighed.** Staying in the ordinary job for as long as such a reader calls would have tied fewer copies to their hashes. But a greeting does not say whether its sender has finished,
so two finished groups could have held each other. Moving at the first meeting would have restarted nodes that are still at work.

**Cost.** A `get` that has met such a reader exits about 30 seconds later than it did, even if that reader could have finished without it. It says done as soon as before, and its copy is a united one.
It waits for a reader whose machine has gone silent, as it does for any partner with no roster. A node that has met no such reader leaves as before.

**Tests,** in internal/fleettest: `TestFinishedGetsStayForTheLoneReaderOfAMirror`, `TestFinishedGetsStayForALoneReaderThatIsPaused` and `TestFinishedGetsLeaveOnceTheLoneReaderOfAMirrorHasGone`.

# An agent lent only from the newest of its versions of a release

**Showed.** The agents were restarted with a narrower `--include`. A follower then waited for ever for a file that all of them kept in their earlier version.

**Found by.** A model tester, who read internal/lend. e4c7020e shows it too.

**Cause.** One version stood for a seal's table, and that was always the newest.

**Fix.** A whole version comes first. If there are only partial ones, they take turns, ten seconds at a time. To open them all at once would have lifted the bound on the lists in memory.

**Test.** `TestAReleaseThatIsKeptUnderSeveralSelectionsIsLentFromAll` in internal/fleettest/nightly.

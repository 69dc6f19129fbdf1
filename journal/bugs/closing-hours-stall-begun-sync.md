# A sync that began just before `--hours` closed stalled until the next day

**Found by** a model tester, on agents, from reading the code. It then showed on the real program.

**How it showed.** Two of five agents were within their hours, and three were not. The two waited for more peers than `--beta` lets them do without.

**Cause.** Each agent went by its own clock alone, and agents do not start in the same instant.

**Fix.** For ten minutes after the close, an agent joins a sync that more members than may lie have begun. No rule
could keep every agent to its hours, finish a begun sync and hold the ceiling on reads, all three.

**Cost.** An agent can start up to ten minutes late. One that is later still waits for its hours.

**Test.** `TestJustAfterTheHoursCloseAnAgentJoinsOnlyASyncThatHasBegun`.

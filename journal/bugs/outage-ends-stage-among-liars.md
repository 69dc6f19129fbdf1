# A pause of the vault ended a run among liars

**Found by** a model tester, on `mete stage`.

**How it showed.** With one of three hosts failed, both sound hosts were given up.

**Cause.** Any wait was taken for a lack of peers.

**Fix.** The run ends only if every unfinished peer says that it is stranded.

**Test.** `TestWhereHostsMayLieTheRosterNeverShrinks`, which used to end the run on any wait, and
`TestStageAmongLiarsEndsOnceTheRestAreStranded`.

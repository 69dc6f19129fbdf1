# A last server that was restarted left a member that it had been serving

**Showed.** Four of six had left. The fifth served a reinstalled sixth, and was restarted while that one was cut off. It left after 34 s, and the sixth waited for good.

**Found by.** A tester of the promises, beside [last-server-forgets-words](last-server-forgets-words.md).

**Cause.** A restarted peer saw only that most ports refused, as any does that is run again alone. It had forgotten the member in need. Even within one run a need lapsed at that member's first refusal,
so a peer whose fleet was not running that night left the one member that it served as soon as that restarted.

**Fix.** A peer that has finished records each member that shows need, by a poll, a heartbeat or an answer, though its farewell has come. That most of the fleet is gone is then no reason to leave, until that member has
said in a call that it has finished, or has refused for ten minutes. Leaving by the roll strikes all such records out. Before that a member's is struck out [ever more seldom](second-refill-delays-exit.md), so a liar can cause few records.

A record that found no room would have stopped the very peer that it should keep. So a `get` that is done now serves on when its disk is full, and tries the write again at each sync.

**Cost.** Two new kinds of record, of a few bytes, which earlier builds pass over. If a member in need goes for good while most of the fleet is gone, its server exits after ten minutes, not 30 s.
If it falls silent instead, the server stays, in later runs of that job too; a `--linger` bounds that.

**Not built.** Recording the words. Every peer that was killed in mid-roll, or left by its `--linger`, would then wait ten minutes when it is run again alone.

**Left.** A member that never reached this peer, or only within half a second of its kill. To the restarted peer that is the night on which it runs alone.
It is what is open of [old-farewells-strand-peer](old-farewells-strand-peer.md).

**Test.** `TestARestartedLastServerStaysForAMemberThatIsRestarting`, `TestAnOnlyServerStaysForAMemberThatIsRestarting` and `TestAPeerThatIsDoneServesOnThoughItsDiskIsFull` fail without the fix.
`TestANeedThatHasBeenMetHoldsNoLaterRun` and `TestAMemberCannotFillTheJournalByChangingItsMind` bound its cost.

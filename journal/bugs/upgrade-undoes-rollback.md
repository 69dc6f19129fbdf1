# The upgrade from dea0d410 undid a rollback

**Found by** a model tester, on upgrades.

**How it showed.** `current` was turned back under dea0d410. The first start of this build switched to the bad release again.

**Cause.** dea0d410 kept no history, so nothing said that the agent had ever chosen another version. A lost history did the same.

**Fix.** With no history, an agent compares the link's time with that of a later version's digest, which is noted just
before the switch. A younger link was turned by the operator. An older one shows a stop before the switch, which is then made.

**Cost.** After such a stop, a restore that keeps no times can pass for a rollback. The agent then says so.

**Test.** `TestWithNoHistoryTheLinksAgeTellsARollbackFromAStopBeforeTheSwitch`.

# A restart undid a rollback to a version in a backup

**Found by** a model tester, on the operator's tools. Release dea0d410 has it too.

**How it showed.** The good version had been pruned, so the operator pointed `current` at its copy in a backup. After a restart the
agent put the bad release back, with no warning.

**Cause.** The agent knew the link only by the last name of its target, and asked whether `versions/` had that name. It had not, so the link passed for a dangling one.

**Fix.** Any link that leads somewhere, and not to the chosen version's name, is a rollback. The history goes on naming the agent's own last
version, so the next release takes its permissions from that one. The agent changes nothing in the other folder.

**Test.** `TestARollbackToAFolderElsewhereStandsUntilTheNextRelease`, which failed before.

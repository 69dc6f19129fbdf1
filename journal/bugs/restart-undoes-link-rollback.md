# A restart undid a rollback from a release that changed no file

**Showed.** A release turned one link. The operator pointed `current` back, and after a restart the agent switched to that release again.

**Found by.** A model tester, on agents.

**Cause.** The agent told a rollback by the digest alone, which covers no links, modes or empty folders.

**Fix.** It compares the entries too. What only a seal has told of a version still makes no other release, as for `--keep`.

**Test.** `TestARollbackFromAReleaseThatChangedNoFileOutlastsARestart`.

# A changed file held a job for ever, if its server hung up on queries

**Found by** a model tester of [resized-file-fails-seal-behind-cache](resized-file-fails-seal-behind-cache.md), whose fix caused it.

**How it showed.** nginx answered any query with `return 444`, and a file was replaced in mid-sync. `get` kept asking, where it should have failed.

**Cause.** The change sent all reads under `mete-job`. They fell back on the plain URL after a refusal, but not after a hang-up or a 503, which usually pass.

**Fix.** If the query has failed for 10 s and was never answered, reads go to the plain URL again, and so meet the change. This does not hold once a hash has contradicted that URL.

**Cost.** On such a server the error comes 10 to 20 s late. An outage of 10 s that begins just as a cache has served another version now fails the job.

**Tried.** Asking for the plain URL within the same read. The reader cancels a second request after an unanswered one, since the vault might bill both.

**Left** (`unanswered-query-holds-failed-job`). After a failed hash, the job still waits for the query. To a client such a server looks like a vault that is down behind a cache, and then the wait is right.
A `HEAD` that takes a detour waits likewise. `--trust-cache` sends no query.

**Test.** `TestAChangeIsReportedThoughTheServerFailsOnQueries` in internal/source/web. `TestAContradictedReadEndsThoughTheServerFailsOnQueries` marks what is left.

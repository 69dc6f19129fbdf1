# On lighttpd, an overwrite in the last second gave a blend

**Found by** a model tester, on web servers and folders.

**How it showed.** A file was overwritten in place just before the sync ended, and the copy had parts of both versions.

**Cause.** lighttpd keeps a file's time until its next tick, so the `HEAD` that confirmed the read still showed the old
ETag.

**Fix.** A read from lighttpd that no hash checks is confirmed only after 1.2 s ([rule 4](../whole-releases.md)), and so
takes that much longer. Behind a proxy that hides its name, lighttpd stays a cache that cannot be detected.

**Cost.** A model tester measured such syncs at 8 to 25 times their former time, on a busy machine: 7.4 s for 0.5 with
one file of 100 MB, and 26 s for 2 with 1,500 small ones. A read keeps its place among those in flight while it waits.

**Test.** `TestAReadFromLighttpdIsConfirmedAfterItsTick` in internal/source/web.

# A cache that gives no sign of itself can pass off a file's last version

**Found by** a model, in reading what [caddy-hides-nginx-cache](caddy-hides-nginx-cache.md) had left. It is open.

**How it shows.** A front hides both `Age` and nginx's name, and no index gives the file's exact time. A file with no hash is copied in the version that the cache has kept.
A file with a checksum fails it in every run, until the cache lets go (`signless-cache-fails-summed-file`).

**Cause.** A data file is asked about past a cache only if its answer shows a sign of one, since the cache may fetch the whole file for that request.

**Fix.** None has been tried. To ask about every unhashed file would double the requests to every web server. Give `--seal`, or have the front pass `Age` or `Server` on.

**Test.** `TestACacheThatGivesNoSignPassesOffNoUnhashedFile` in internal/resolve and `TestASummedFileGetsPastACacheThatGivesNoSign` in internal/fleettest/nightly mark the two cases.

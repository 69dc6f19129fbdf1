# A redirect that turned to another release hid an overwrite in a crowded folder

**Showed.** `/latest/` led to a folder of 1,200 files on nginx with `open_file_cache`. With no hash or seal, a file of 1 MB was overwritten in place in mid-sync.
After the last read `/latest/` turned to another release. `get` said done with a blend, twice in two runs. With no turn it refused.

**Found by.** A tester of the fixes of [cached-overwrite-blends](cached-overwrite-blends.md).

**Cause.** Only the last listing speaks for a small file in a crowded folder. That is now of the other release, so `source.Overwritten` takes the file for one that is redirected apart from its folder, and skips it.
The folder that it was read from was listed too only if that was on another host.

**Fix.** The path and the query count as well as the host.

**Cost.** One more listing of each crowded folder after such a turn, or a minute if that keeps failing. If the old release is gone by then, no listing speaks for it, as for a dead mirror.

**Test.** `TestAnOverwriteInACrowdIsSeenThoughLatestThenLeadsToAnotherRelease` fails without the fix.

# Reruns of a finished job can pass --max-reads (open)

**Showed.** A sealed tree on nginx took 12 chunks under `--max-reads 12`. The same command was run five times more, and the vault billed 17. 0790001 billed 12.

**Found by.** A tester of the fix for [idle-seal-checks-fill-ceiling](bug-idle-seal-checks-fill-ceiling.md).

**Cause.** A seal's ETag may be only its mtime and size, so each run reads the trailer to see [whether it is new](bug-new-seal-goes-unread.md). After `done` that read is in no count.

**Tried.** Not reading it was 0790001's way, and says done with old data. Counting it was tried next, and stopped an idle peer for good.
Only that read tells a rerun from the next night's first run. So this is the least of three bugs, and stays: one trailer for each run, or for each of an agent's checks.

**Test.** `TestRerunsOfAFinishedJobDoNotPassTheCeiling` is expected to fail.

# The scrub bought again a file that the hook had consumed

**Showed.** The dataset was one file, which the hook unpacked and removed. At the scrub's next piece all of it was bought again: 600 chunks for 300.

**Found by.** A tester of the agent, as a way round [unpacked-single-file-rebuys](unpacked-single-file-rebuys.md).

**Cause.** Only the agent's own look at the version allowed for the hook. The scrub took the missing pieces for rot.

**Fix.** An agent's scrub leaves alone a version that is gone, or that was emptied while no hook ran. The agent's look decides about that.

**Cost.** A single file that somebody else deletes while the hook runs stays away until a restart or the next release.

**Tried.** Sparing an emptied tree too, which caused [emptied-beside-hook-stays-empty](emptied-beside-hook-stays-empty.md).

**In a tree** the scrub restores a missing file, whoever took it, since the agent sees the same when somebody else deletes a file while a hook only reads.
So a hook that unpacked a file in place had it bought again: 601 chunks for 301, a tester saw. A hard link to each file would save the read, but `gunzip` refuses a file that has a second name.
The agent now keeps the files open while the hook runs, copies those that vanish into the state folder, and repairs the version from there.
It does that on local disks, for the largest 16,384 files.

**Tests.** `TestTheScrubBuysNoFileThatAHookHasConsumed` and `TestTheScrubBuysNoFileThatAHookHasUnpackedInATree` fail without the fixes.

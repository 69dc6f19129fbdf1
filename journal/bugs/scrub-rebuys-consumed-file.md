# The scrub bought again a file that the hook had consumed

**Showed.** The dataset was one file, which the hook unpacked and removed. At the scrub's next piece all of it was bought again: 600 chunks for 300.

**Found by.** A tester of the agent, as a way round [unpacked-single-file-rebuys](unpacked-single-file-rebuys.md).

**Cause.** Only the agent's own look at the version allowed for the hook. The scrub took the missing pieces for rot.

**Fix.** An agent's scrub leaves alone a version that is gone, or that was emptied while no hook ran. The agent's look decides about that.

**Cost.** A single file that somebody else deletes while the hook runs stays away until a restart or the next release.

**Tried.** Sparing an emptied tree too, which caused [emptied-beside-hook-stays-empty](emptied-beside-hook-stays-empty.md).

**Left.** In a tree the scrub still restores a file that is missing, whoever took it.
So a hook that unpacks a file of a tree in place has it bought again: 601 chunks for 301, a tester saw. A restart does the same. If the hook then failed, that used to go on without end.
The agent sees the same when somebody else deletes a file while a hook only reads. To leave the file out would then keep a copy that is not the vault's, and that `mete verify` fails.
To keep a hard link to each file while the hook runs would save the read, but `gunzip` refuses a file that has a second name.
A private clone or copy would save it, at up to twice the disk. That was not built, so this is an open issue and no assumption.
`TestTheScrubBuysNoFileThatAHookHasUnpackedInATree` is expected to fail.

**Test.** `TestTheScrubBuysNoFileThatAHookHasConsumed` fails without the fix.

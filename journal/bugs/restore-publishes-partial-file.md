# After a restore from backup, a half-written file went into an exact copy

**Showed.** A backup that never deletes had kept an older sync's stage. `get` moved a dropped file with holes into the
output, set a sound one aside, and read chunks again.

**Found by.** An outside test of 0790001.

**Cause.** Whatever was on a published job's stage counted as a repair, and an unfinished job published its whole stage.

**Fix.** Only the dataset's names are published. Others are removed from a published job's stage, and set aside from an
unfinished one's. A staged file that does not match the record is removed if the output's does.

**Cost.** A resumed copy that has a stage has the files on it hashed first.

**Test.** `TestARestoredStageOfAnOlderSyncIsNotPublished`. On 0790001 the same job and an unfinished one both publish the
dropped file.

**Tried.** Marking the stage with its job was considered. 0790001's repairs have no mark, so only the bytes can tell.

# An agent refused for ever a state folder that had lost its records

**Showed.** Rot left only `data` and `jottings` in the state folder of an unfinished version. The agent failed at every try, and its fleet waited.

**Found by.** [The audit](../promises-checked.md#the-audit) of 6eca4d08, in variant 73074.

**Cause.** A folder that holds only such names could be anyone's, so mete refuses it. The agent chose the same folder at each try. A later version would have failed too, as it takes in the unfinished ones.

**Fix.** An agent neither resumes nor takes in such a folder. It names it in a warning, and goes on under the next serial number. The folder keeps its space until someone removes it. Another user's folder is still refused.

**Rejected.** To use the folder again would overwrite what may be a user's. To mark it `disowned` is not enough, as the new version would try to take it in.

**`get`** has only one place for its state, and at first still exited with 1. It now sets such a folder aside, whole, with a warning.

**Test.** `TestAnAgentGoesOnBesideAStateFolderThatHasLostAllItsRecords` failed first, with the audit's message. It replaces `TestAStateFolderThatHasLostAllItsRecordsIsUsedAgain`, which asked that a folder with only `data` in it be accepted. `output-planted.txtar` demands that such a folder be set aside with its bytes.

Seed 73074 was run once with the fix and once without, and passed both times. So the seed alone does not bring the fault back, and its pass does not prove the fix.

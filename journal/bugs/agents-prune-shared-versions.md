# Two agents pruned each other's versions

**Showed.** With both `versions` links leading to one folder, each deleted the version that the other had in use.

**Found by.** A model tester, on the operator's tools.

**Cause.** The lock lies beside the link, and every version in the folder was taken for the agent's own.

**Fix.** Each version names its agent's folder. An agent neither starts, syncs nor prunes where another folder that still leads here owns a version. A folder that has only moved is taken up.

**Cost.** One more small file for each version.

**Test.** `TestAnAgentRefusesTheVersionsOfAnother`.

# Checksums that came before their data failed every later try

**Showed.** On nginx, with a publisher who keeps mtimes, the new list reached three agents under the checksum rule just before the new file reached the vault. They read the old bytes, and failed.
So did every later try, without reading, though the vault and the list were then right. Nothing wrong was published, and the error says to give a new `--seed`.

**Found by.** A tester of the vault's clients.

**Cause.** What a quorum has settled stays settled in that job, and nothing in the job's name changes when the data does under its old ETag.

**Fix.** The job gets another name: its next [try](../docs/checksums.md#a-file-that-changes-under-its-hash). A peer that has blamed a hash, and is run again, first reads one piece in k of that file.
If one differs twice from what was settled, it notes the next try and goes on with that. Its greeting says so. Any other that has failed follows on one member's word, and the rest on that of more than can lie.
What they hold of an unfinished file is then provisional. The name of a first try is as it was, and so is the protocol.

**Cost.** While a hash is simply wrong, each further run reads the file once more, shared among the fleet. A liar can make such a run cost what the first did.
A peer that sees the change may say `start` twice, and one that does not may say `failed` before it follows.

**Test.** `TestChecksumsThatCameBeforeTheirDataStopNoLaterRun`, `TestAFleetThatBlamedAHashBeginsAgainOnlyOnceTheDataHasChanged` and `TestAgentsFinishOnceTheDataOfTheirHashHasCome` fail without the fix.
`TestLiarsAloneLeadNoPeerOutOfAJobThatHasNotFailed` holds the following. Ten real peers also finished where two had been absent, had part of the old file or stayed down, and where all began again one by one.

**Tried.** On paper, a new try after every failure. A stale list would then cost a quorum's reads at each of an agent's attempts.

**Left.** A small change is missed by a run in which its piece falls to a peer that is away; the next has another read it. A pinned `--rule quorum` has no tries, and needs the new seed.
If the data comes in mid-run, that is [first-hash-blames-fleet](bug-first-hash-blames-fleet.md).

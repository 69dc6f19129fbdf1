# Checksums that came before their data failed every later try

**Showed.** On nginx, with a publisher who keeps mtimes, the new list reached three agents under the checksum rule just before the new file reached the vault. They read the old bytes, and failed.
So did every later try, without reading, though the vault and the list were then right. Nothing wrong was published, and the error says to give a new `--seed`.

**Found by.** A tester of the vault's clients.

**Cause.** What a quorum has settled stays settled in that job, and nothing in the job's name changes when the data does under its old ETag.

**Left.** It is open, and no mend has been built. To read again within the job will not do: a peer's signed claims of the old bytes stay valid, and would convict it. So the next try needs another name, on which all
peers agree, and only a seed gives that today. Publish the data before the list, or give a new seed, which agents take from `--seed-file`.

**Test.** `TestChecksumsThatCameBeforeTheirDataStopNoLaterRun` is expected to fail. It also shows that a new seed helps.

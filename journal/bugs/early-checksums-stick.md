# Checksums that came before their data failed every later try

**Showed.** On nginx, with a publisher who keeps mtimes, the new list reached three agents under the checksum rule just before the new file reached the vault. They read the old bytes, and failed.
So did every later try, without reading, though the vault and the list were then right. Nothing wrong was published, and the error says to give a new `--seed`.

**Found by.** A tester of the vault's clients.

**Cause.** What a quorum has settled stays settled in that job, and nothing in the job's name changes when the data does under its old ETag.

**Tried.** To read again within the job will not do: a peer's signed claims of the old bytes stay valid, and would convict it. So we gave the job a *try* number, as part of its name.
A peer that had blamed a hash read its share of that file again at each start, and went on to the next try if it had changed. So did one that found too many liars in a second run.
Those that had failed followed on one member's word, and the rest on that of more than can lie. That mended this case. But testers found four new bugs on real peers, and it was undone:

- While a hash was simply wrong, each restart bought a share of saved chunks again: 177 reads became 405 in four restarts. That breaks the fourth promise in plain use.
- Two of seven agents behind a cache that was stale for 25 s went on alone, and never came back. One liar could lure a peer that had failed once. Without tries they sometimes finish; in six runs of seven the two had been convicted, and were not done at 100 s, much as before the attempt.
- One liar's word began every honest peer's count again, at each run: 827 reads under `--max-reads 300`.
- A peer missed the try of members that it had first met on another job.

We mended the last, and built a way back for the second: a greeting said if its sender was done, and a peer returned to a try at which half of the fleet was. The two agents stayed stranded all the same,
as the others had convicted them, and so did not greet them. The first has no mend. A vault that has changed under its ETag and one that has not give the same answer to all that is not billed,
and every chunk of the file is saved. So a peer either reads saved chunks again where nothing has changed, or misses the change.

Once misled peers could finish, we dropped a blamed file's pieces and votes at the next try. That mended this case too, but [hung followers](purged-cache-still-fails-fleet.md), and was undone.

To [begin afresh](../beginning-afresh.md) mended it too, but bought sound files again, and was also undone.

**Left.** It is open. Publish the data before the list, or give a new seed, which agents take from `--seed-file`.

**Test.** `TestChecksumsThatCameBeforeTheirDataStopNoLaterRun` is expected to fail. It also shows that a new seed helps.

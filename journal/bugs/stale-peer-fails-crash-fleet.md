# Under the crash rule, one member behind a stale cache fails the whole fleet (open in part)

**Showed.** With a SHA-256 and no seal, one member of four was served old bytes under the new ETag. Every member blamed the checksum and exited with 1. dea0d410 has it too.

**Found by.** A model tester, on the core's fixes.

**Cause.** The stale member reads its share in the second try too, and spoils the file again.

**Fix.** A cache has old bytes under the current ETag when a file has changed and kept its ETag. `Cache-Control: no-cache` does not help then, since the vault tells the cache that its copy is current.
So once any read has been contradicted, the job's reads from a web server carry `mete-job=ID`. The second try then gets the vault's bytes, even if the whole fleet is behind one cache.
A seal's second read does too, which mends [stale-peer-fails-alone](seal-fails-stale-peer.md) for such caches. If the server refuses the query, the plain URL is read as before.

The query is the same for all nodes. A random one would make a cache like nginx's fetch the whole file for every request.

**Cost.** After one damaged read, a cache may fetch the rest of that job's data once more.

**Weighed, and not built.** Sending the query with every read would also spare a stale member its conviction, but would defeat the cache of every public mirror. Finding the stale member by a second and a third reader
needs votes on each piece, and the crash rule has no ledger for those.

**Left.** A cache that ignores queries. Finding its reader takes votes, which `--faults byzantine` has, or a seal. With either the rest finish.

**Tests.** All four cases of `TestAContradictedReadIsRepeatedPastTheCache` fail without the fix. `TestAServerThatRefusesQueriesStillGivesASecondRead` holds the other way.
`TestOneStaleMemberFailsNoOtherUnderTheCrashRule` has a cache that ignores queries, and is expected to fail.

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

**Tried.** In the second try the first two readers of each piece changed places. If that try failed too, each member read for itself the pieces on which the two tries differed, up to three members' parts.
With every member present from the start, the sound ones finished in 15 fleets of 15, and in 20 simulated nights of 24, for up to 2.8 shares. With one member down or late, all of them finished in only 2 fleets of 30.
A backup reader has the same piece in both tries, and a slow member's first try can get the second try's bytes, so neither sees a difference. In one night a sound member took a stale vouch for a change in the vault,
and left, and the stale member then waited for it. It was undone. A sound mend needs a vouch to say whether its file has matched, and who read the piece.

**Left.** A cache that ignores queries. Finding its reader takes votes, which `--faults byzantine` has, or a seal. With either the rest finish.

**Tests.** All four cases of `TestAContradictedReadIsRepeatedPastTheCache` fail without the fix. `TestAServerThatRefusesQueriesStillGivesASecondRead` holds the other way.
`TestOneStaleMemberFailsNoOtherUnderTheCrashRule` has a cache that ignores queries, and is expected to fail.

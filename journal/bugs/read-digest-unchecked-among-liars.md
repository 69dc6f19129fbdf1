# Where peers may lie, only its readers check a digest that comes with a read

**Showed.** A web server gave a damaged file, with the sound file's `Repr-Digest` on its reads alone. The members that read some of the file failed, and the others finished with the damage.

**Found by** a model tester, reading the journal.

**Cause.** Where peers may lie, nobody is told of such a digest, since a false one would fail honest peers. See [the first mend](unsampled-digest-goes-unchecked.md).

**Fix.** None yet. A seal or `--checksums` avoids the case. These mends were weighed, and none was built.

| Option | Why not |
|---|---|
| A node that hears of a digest asks the vault with a `HEAD` | It misses a digest that only a `GET` shows. A liar can also pass on the claims and leave out the news |
| It asks with a read of one chunk | That read lies outside the budget, and may be of a chunk that is saved already. Liars can still leave out the news |
| Every node that has seen one such digest reads a chunk of each file of several pieces | It needs no trust, and the bill would allow it. But the core must then settle no file before that read, also across restarts, and a server with only a few digests still slips by |
| The digest becomes part of each signed claim | This is the sound mend. It changes the claims, the ledger and the evidence |

**Test.** `TestADigestThatOnlyReadsShowReachesEveryPeerAmongLiars`, which is expected to fail.

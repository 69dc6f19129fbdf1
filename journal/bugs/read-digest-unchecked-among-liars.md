# Where peers may lie, only its readers checked a digest that came with a read

**Showed.** A web server gave a damaged file, with the sound file's `Repr-Digest` on its reads alone. The members that read some of the file failed, and the others finished with the damage.

**Found by** a model tester, reading the journal.

**Cause.** Where peers may lie, nobody was told of such a digest, since a false one would fail honest peers. See [the first mend](unsampled-digest-goes-unchecked.md).

**Fix.** Each claim and vouch has a flag, which says that its author has seen or heard of a digest for that file. A piece settles only on the word of some honest member, so the flag arrives no later than the piece settles.
Before a member publishes, it reads one byte of each flagged file that it has not read anyway, and believes only that answer. A follower takes the members' endorsement instead, and asks the vault only after a minute without one.
The flags are noted within the sync that saves their pieces, and outlast the job. Digests used to be noted just before a sync, which left a moment for a kill to lose them.

| Option | Why not |
|---|---|
| Tell each link, as under the crash rule | A liar can pass on the claims and leave out the news |
| Ask the vault with a `HEAD` | It misses a digest that only a `GET` shows |
| Sign the digest itself | It costs 32 bytes a claim, and a count of votes on digests. Members that have only heard of one could not pass it on |
| Ask as soon as the flag comes | The member may go on to read the file anyway |

**Costs.** The flag uses a spare value of a byte that each claim had, so stored claims keep their form and their signatures. A liar can cost each member one chunk for each file outside the packs, and the ceiling has risen by that.
It can also make a complete node wait out an outage of the vault. The piece whose byte may be read is reported as `saved` only afterwards.

**Tests.** `TestADigestThatOnlyReadsShowReachesEveryPeerAmongLiars`, `TestARumourOfADigestCostsAMemberOneChunkAndAFollowerNone`, `TestARumourOfADigestOutlastsTheRunThatHeardIt`,
and `TestNewsOfADigestComesWithTheVotesAndCannotBeLeftOut` in the core.

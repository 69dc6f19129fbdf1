# A peer that the vault has misled saves itself

2027-01-08. **Decision:** where every file has a trusted checksum, convicts do not count as votes, too many convicts do not fail the job,
and a peer whose reads the fleet contradicts stops trusting them for the rest of its run. [The design](../docs/design/protocol.md#damaged-reads) has the rules. This stands.

## The problem

A peer that signs a [flipped](bugs/flip-convicts-honest-peer.md) or [stale](bugs/stale-cache-convicts-peer.md) read is convicted, and no rule can prevent that. But two things followed that could be prevented.
One more such peer than `--liars` failed the whole fleet. And the peer itself failed or waited until the cache was right and it had been run again, up to three times.

Both came from one rule. Convicts counted as votes, so a peer's false verdicts gave it false quorums, and it could no longer learn anything from the fleet.
Five mechanisms existed to undo those quorums one case at a time.

## Options

| Option | Result |
|---|---|
| A conviction only mutes a peer, under every rule | Not built. Without a hash, a night of forgers would cost 122 shares and not 21 |
| Pardon a first offence, or a single bit | Not built. One bit is all that a forger needs |
| Count the votes of exposed peers too, so that their quorum can overturn a read | Argued. An exposed peer may not add a root, or the ledger has no bound, so a peer that had convicted everyone would still be stuck |
| Distrust one's reads as soon as more than `--liars` are exposed | Argued. On a night with two flips every sound peer would do so at once, and nobody would be left to vouch |
| **Distrust them when a quorum contradicts two reads, or more than half the fleet is exposed, or more than `--liars` are and the peer is stuck** | Built |

## Results

These are simulated nights of 4 to 16 peers, of which up to three in eight read through a stale cache. Half are trees, and in half the cache never becomes right. Nobody is run again.

| Code | Nights with a peer that did not finish |
|---|--:|
| The rule alone | 3 of 100 |
| No checksum is blamed on a peer's own reads until the fleet has been asked | 7 of 600 |
| A read that contradicts a file that has matched is no failure either | 0 of 1,000 |

The misled peers took 22 s at the median and 63 s at worst, on links that need about 2 s. They have no neighbours left, so they wait for the backstop.
With four real processes and a cache that stays stale, all four are done in 24 s.

The recount, the second look at each conviction's grounds and the wait for other files are deleted.

## Costs

- If a checksum is wrong and liars have been convicted, blaming it costs what it does when they stay silent. The ceiling already allowed for that.
- A peer that has read a whole file alone, and can get no quorum for it, blames a wrong checksum 30 s later.
- More forgers than were declared no longer stop such a job at once. It ends with exact copies, or fails, or waits.

## Not mended

- If some file has no hash, a misled peer counts against `--liars`, since safety rests on that number.
- More peers than may lie, behind one stale cache, can form a quorum for its bytes. The job then fails, and publishes nothing.

## Wrong steps

At first a run that found a record of too many convicts made all saved pieces unsure. The fuzzer of records showed that it then paid for one again.
They now stay sure until a quorum or a failed checksum speaks against them, and that input is kept.

A second reader found three more, each of which has a test in `verify`. A follower panicked when it exposed itself. A peer that distrusted its reads left no record that its quorums might be false.
And the reads that it gave up stayed on record as its own, where a later job with no checksum would have believed them.

## Tests

`TestPeersBehindACacheThatStaysStaleFinishInTheirFirstRun` and `TestMoreMisledPeersThanMayLieFailNobodyWhoHasAChecksum` are new. `TestOneRerunIsEnoughAfterAStaleCache` was an expected failure, and now passes on the same seeds.
`TestAPeerBehindAStaleCacheIsNotTakenForALiar` became `TestAPeerBehindAStaleCacheFinishesThoughItIsTakenForALiar`, which also requires four exact copies.
The twin in `TestItAgreesWithItsTwin` now wants votes on a peer's own reads after a mismatch, as the rule does.

## The rules in detail

### The rules

**A quorum counts voters alone,** whether or not they have been caught. So it never depends on a
peer's own verdicts. Liars that are caught cost as much as liars that stay silent.

**An own read is one vote.** If no hash will judge a piece, the peer saves and signs its read at once,
but is not done until that root has a quorum. With `--overdraft`, a peer that has asked the fleet in
vain relies on its own reads. It first repeats one read for each member that has voted against them.

**An exposed peer is still heard.** Its vouches count, and its bytes fill a gap in a file that has a
checksum. A conviction is checked again once its piece is settled, and taken back if it was wrong.

**A stalled peer that has exposed more than ℓ members doubts its reads.** It repeats one for each
member that has voted against them, and takes back its verdicts if any comes out differently.

**A peer stops trusting its reads once a quorum contradicts two reads of one piece.** If that piece
has no hash, more than half of the roster must have joined the quorum. After a stall of 30 s, a list of roots that ℓ+1 finished
members endorse will do instead, because most of a large fleet has left by then. The peer then takes back its
verdicts, and finishes through the [backstop](../docs/design/protocol.md#finishing). If the fleet brings it nothing,
it waits and says why. It fails if the fleet's bytes do not match the checksum either.

### Too many liars

If every file has a trusted checksum, too many convicts do not fail the job. The peer records that the
declaration seems false, so that no later run trusts a piece that only a quorum has settled.

A misled peer tells its visitors so. A stalled peer fails once more than ℓ members have said that,
since they would all wait for each other. It then stays until the others have concluded too. If a file failed its hash in such a run, the next run
takes its saved pieces only as provisional, and signs none of them.

Without a checksum for every file, a misled peer counts against `--liars`. The job fails if more convictions are upheld than
were declared, or if the read that a quorum contradicts has more than ℓ votes too. Liars that win over
most of the roster, or that outnumber ℓ and are the only members left, look just like a stale cache, and are believed. Use `--read-twice always` against
flipped bits, or raise `--liars`.

### Under a seal

Each read is checked first, so nobody is convicted. A member whose read misses the seal twice cannot tell
whether the seal is wrong or its own cache is stale. So it **complains** to the others, which read that
piece too, and it reads nothing more until one of them delivers it. The seal checks their bytes, as always.

The member blames the seal once k-f members complain, and more than f. A fleet can stall before that
many have, since a member that complains does not read. So a member that has gained nothing for 30 s
also blames the seal if more than f members complain or do not answer, and one of these holds:

- Another member complains too, or f is 0. Once the fleet has delivered a piece that this member could
  not read, it takes more than f complaints, or k-f if that is fewer.
- It has heard from no member in this run, and either all the others may be faulty, or it has another member's report on record, so that its fleet may have failed and left.
- It has `--overdraft`, which tells it not to wait for the fleet.

So a single stale member that has met its fleet outwaits any outage, pause or restart of the others.

An agent under `--seal` does not ask. It ends its try at once, since an upload is then most likely under way, and
watches the vault. Its next try takes whatever the fleet has by then.

# A peer that the vault has misled saves itself

2027-01-08. **Decision:** where every file has a trusted checksum, convicts do not count as votes, too many convicts do not fail the job,
and a peer whose reads the fleet contradicts stops trusting them for the rest of its run. [The design](../docs/design/misled-peers.md) has the rules. This stands.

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
